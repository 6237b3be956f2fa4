# B13: an empty cluster deletes the lost one's backups

**Found by** an independent test of the operator's tools.

**How it showed.** All data folders were lost, and a supervisor started the replicas as usual. They founded an empty cluster, whose schedule pushed out every good backup.

**Cause.** A file's name had the member and the cluster's ID, and both come from the flags.

**Fix.** The name ends with the history's ID, which is drawn at random at a founding or a restore, and changes at `accept-risk`. A schedule removes only
its own history's files. What a crash left half written is removed whatever its history.

**Cost.** The names change, to `NAME-CLUSTER-TIME-HISTORY.snapshot`. Files with the earlier names, and those of earlier histories, must be removed by hand.

**Test.** `TestAClusterFoundedAgainLeavesTheOldBackupsAlone`.
