# B127: a damaged file kept a small disk full

**Found by** an independent test of the fix for [B45](b45-small-disks.md).

**How it showed.** With 80 MB of data on 250 MiB, a follower whose base had been damaged copied the whole state again and again, and gave up its good checkpoints each time.

**Cause.** The bad base was kept as `damaged-checkpoint`, and nothing ever freed it. Two bases no longer fitted.

**Fix.** `damaged-checkpoint` and `damaged-log` are removed once the free space is less than they, the log and the checkpoints take together. A folder that still awaits its repair is left alone.

**Cost.** On a disk that is short of room, even briefly, the operator loses those files.

**Test.** `storage.TestDamagedFilesGiveWayOnASmallDisk`.
