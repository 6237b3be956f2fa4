# B188: a backup folder that could not be written kept a replica from restarting

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut, one replica's `--backup-dir` came back read-only. It exited at every start, and the other four waited for it.

**Cause.** The folder was checked at each start, to catch a mistaken flag.

**Fix.** Only a start on an empty data folder fails for it. Any other logs an error, serves, and tries the folder again at least once a minute. [B263](b263-backup-disk-lost.md) narrowed that to a cluster of one.

**Cost.** A mistaken `--backup-dir` that is added to a running member shows only in its log.

**Test.** `steadyhand.TestABackupFolderThatFailsKeepsNoReplicaFromRestarting` fails without the fix.
