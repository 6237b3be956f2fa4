# B263: the loss of the backups' disk kept an empty replica out, and ended its backups

**Found by** an independent test of the fix for [B188](b188-backup-folder-stops-replica.md).

**How it showed.** After a power cut, one replica had an empty data folder and a `--backup-dir` that could not be written. It exited at every start, and the others waited for it.
And when a new disk was mounted in place of a lost one, every backup failed until the replica was restarted.

**Cause.** An empty data folder was taken for a first start, for which nobody waits. The folder of backups was made only at a start.

**Fix.** Only the founding of a cluster of one fails for the folder. It is made again before each backup, unless its path now leads to a disk that its own was mounted on: that is an error, since the backups would fill the wrong disk.

**What remains.** A replica that starts with the disk unmounted cannot tell, and saves to the disk beneath.

**Cost.** In a cluster of several, a mistaken `--backup-dir` shows only in the log.

**Test.** `steadyhand.TestAReplicaThatLostBothItsDisksRejoinsAndBacksUpToANewOne` fails without the fix. `snapshot.TestAnUnmountedFolderIsNotMadeOnTheDiskBeneath` covers the new check.
