# B239: a `--skip-command` that was left on stopped the replicas of a later restore

**Found by** an independent test of the operator's tools.

**How it showed.** A restored cluster was repaired, and later restored again from the same backup, with the flag still set. Once the new log had passed that index, every replica refused to restart.

**Cause.** A flag was taken to be of this log if its index was of the same generation, which all restores of one backup share.

**Fix.** The terms are compared too, since each restore draws a block of its own. After `accept-risk` they show nothing, and the replica still refuses, and says to start without the flag. Clusters that are founded empty cannot be told apart by a command's place, and the guide now says so.

**Cost.** None.

**Test.** `store.TestASkipInOneRestoreDoesNotStopAnother`, which fails without the fix.
