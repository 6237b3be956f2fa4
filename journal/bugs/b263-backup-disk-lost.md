# B263: the loss of the backups' disk kept an empty replica out, and ended its backups

**Found by** an independent test of the fix for [B188](b188-backup-folder-stops-replica.md).

**How it showed.** After a power cut, one replica had an empty data folder and a `--backup-dir` that could not be written. It exited at every start, and the others waited for it.
And when a new disk was mounted in place of a lost one, every backup failed until the replica was restarted.

**Cause.** An empty data folder was taken for a first start, for which nobody waits. The folder of backups was made only at a start.

**Fix.** Only the founding of a cluster of one fails for the folder. It is made again before each backup, unless its path now leads to a disk that its own was mounted on: that is an error, since the backups would fill the wrong disk.

At first the disk was noted only once the folder had been usable. An independent test of this fix restarted a replica on a read-only disk and then unmounted it, and the backups went beneath. The disk is now noted at the start, usable or not.

**What remains (open).** A replica that starts with the disk unmounted, or too broken to be looked at, cannot tell, and saves to the disk beneath.
A note of the mount in the data folder was considered and not built: it would end the backups of a replica that had been moved to other disks on purpose, and an empty data folder would have none.
To be safe, let the replica's user not write to the bare mount point.

**Cost.** In a cluster of several, a mistaken `--backup-dir` shows only in the log.

**Test.** `steadyhand.TestAReplicaThatLostBothItsDisksRejoinsAndBacksUpToANewOne` fails without the fix. `snapshot.TestAnUnmountedFolderIsNotMadeOnTheDiskBeneath` covers the new check.
`steadyhand.TestABackupDiskThatFailsAtAStartIsNotReplacedByTheOneBeneath` fails without the second fix. `steadyhand.TestAReplicaThatStartsWithoutItsBackupDiskSavesNothingBeneath` is expected to fail.
