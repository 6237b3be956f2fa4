# B263: the loss of the backups' disk kept an empty replica out, and ended its backups

**Found by** an independent test of the fix for [B188](b188-backup-folder-stops-replica.md).

**How it showed.** After a power cut, one replica had an empty data folder and a `--backup-dir` that could not be written. It exited at every start, and the others waited for it.
And when a new disk was mounted in place of a lost one, every backup failed until the replica was restarted.

**Cause.** An empty data folder was taken for a first start, for which nobody waits. The folder of backups was made only at a start.

**Fix.** Only the founding of a cluster of one fails for the folder. It is made again before each backup, unless its path now leads to a disk that its own was mounted on: that is an error, since the backups would fill the wrong disk.

At first the disk was noted only once the folder had been usable. An independent test of this fix restarted a replica on a read-only disk and then unmounted it, and the backups went beneath. The disk is now noted at the start, usable or not.

A replica that started with the disk unmounted could not tell, and saved to the disk beneath. The mount point is now noted in the data folder at each backup, unless the two share a disk.
A replica that is moved to the disk beneath on purpose is told which file to remove. An empty data folder has no note, and nothing to tell its start from a first one.

An independent test of that fix found that it had lost sight of a disk behind a symbolic link, and missed a bound folder that had fallen on the log's disk.
Links are now resolved, and a folder that was apart from the data folder's disk may not come to be on it (`snapshot.TestAFolderThatHasFallenOnTheDataFoldersDiskIsNotUsed`).
A bound folder that falls on some third disk cannot be told from a new disk.

**Cost.** In a cluster of several, a mistaken `--backup-dir` shows only in the log.

**Test.** `steadyhand.TestAReplicaThatLostBothItsDisksRejoinsAndBacksUpToANewOne` fails without the fix. `snapshot.TestAnUnmountedFolderIsNotMadeOnTheDiskBeneath` covers the new check.
`steadyhand.TestABackupDiskThatFailsAtAStartIsNotReplacedByTheOneBeneath` fails without the second fix. `steadyhand.TestAReplicaThatStartsWithoutItsBackupDiskSavesNothingBeneath` fails without the third.
