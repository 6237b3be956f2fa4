# B40: on btrfs a full disk made the replica exit

**Found by** an independent test of storage on several file systems.

**How it showed.** Another program filled the disks for a few seconds, and both replicas exited with "the log has failed: the disk is full". On ext4 and xfs they waited.

**Cause.** The log trusted that writing within allocated space cannot fail for want of room. Where files are copied on write, it can.

**Fix.** Frames that the kernel would not take stay in the log's buffer, and `Sync` gives `disk.ErrFull` until they are written, so the writer waits as for any full disk.
Nothing has been synced or vouched for meanwhile, and the same bytes go to the same place. The mark after a sync is left out if there is no room for it, which a crash could do too.
A sync that itself fails is still final, whatever its cause.

**Cost.** None.

**Test.** `wal.TestAnOverwriteMayFindTheDiskFull` fills the disk at each write in turn.
