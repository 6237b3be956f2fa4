# B253: a `--skip-command` that was left on skipped a new command

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster was founded empty, and two of its three members still had the flag from an earlier one. A put was given that place in the log. The third member ran it
and acknowledged it. The two skipped it, and theirs was the majority's state, so the put was lost.

**Cause.** Clusters that are founded empty number their commands alike, and a flag was checked only against what the replica had applied already.

**Fix.** All replicas are stopped for a skip, so every leader after that has a later term than the command. A replica that has yet to reach the command, and meets a leader of its term or an earlier one,
now exits and says why (`Store.CheckLeader`). It does so before it acknowledges that leader's entries, so replicas that have the flag never help to commit a new command in that place.
Terms that another restore or `accept-risk` drew cannot be reached, and such a flag is ignored as before.

On real processes, with twelve places in the flag, 4 of 28 acknowledged puts were lost. Now the flag is refused at the founding, and without it the cluster goes on.

**Cost.** A cluster that is founded with such a flag does not serve until it is removed.

**Limits.** A replica that is given a wrong flag only after the command was logged, and the leader has changed, cannot tell it from a right one. It is checked as any skip is, and if it is the only one told, it stops serving at the next tick.

**Test.** `steadyhand.TestALeftoverSkipDoesNotTakeANewCommand`, which fails without the fix, and `store.TestASkipMustBeFromBeforeTheLeadersTerm`.
