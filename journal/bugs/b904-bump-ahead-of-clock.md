# B904: fencing tokens went back after a restore with a bump

**Found by** an independent test of restores.

**How it showed.** A restored cluster was restored again with etcd's usual `--bump-revision 1000000000`, and then once more without. The tokens went back by a billion, and a resumed watch missed a write.

**Cause.** The bump took the revision 17 minutes ahead of the clock. A restore knows only its file and the clock, so the next one began lower.

**Fix.** No rule for the later restore can work: it would have to pass any bump that an earlier one might have been given. So a jump now always ends at the clock, and a bump is only a check that it is long enough.
One that is not is refused, with the advice to leave it out. To shorten it in silence would fail the operator who knows of revisions beyond the clock. To wait for the clock would prolong an outage by up to 17 minutes.
That operator now gives `--keep-revisions` too, which was refused before, and gets etcd's exact bump. That flag was always outside the promise.

The replicated rule is unchanged, since a folder that `cae2f07e` restored with a bump must replay as it ran.

**Cost.** A script that always gives a billion is refused within 17 minutes of an earlier jump.

**Test.** `steadyhand.TestNoRestoreRepeatsARevision` fails without the fix. It used to end with two bumps beyond the clock, and now requires their refusal, and a plain restore after it.
