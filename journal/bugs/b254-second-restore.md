# B254: a second restore of one file, with the same bump, repeats revisions

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored with the guide's `--bump-revision 1000000000`, and served. It was then restored again in the same way. Both clusters gave their first put revision 1000000003, so fencing tokens came twice.

**Cause.** The bump is added to the file's revision, as in etcd. The guide told the operator to cover the writes since the backup, and left out earlier bumps.

**Why we first thought that the program could not mend it.** A restore has only the file and its flags, which are the same both times, and the earlier cluster may be gone. Each member is restored by itself and must reach the same state,
so none may draw on its clock or on chance. The first leader could log a jump, but then N would no longer say where the revisions go on, and older replicas could not follow.

**What was done at first.** The guide had the operator work N out from the clock, once for all members, and it and the command's help named the trap. On real processes, two restores of one file by that recipe, a second apart, began a million revisions apart.

**Fix.** That left the default wrong, and `accept-risk` with no remedy at all. The first leader now [logs the jump](../revision-jump.md), and N is a minimum.

**Test.** `steadyhand.TestNoRestoreRepeatsARevision`.
