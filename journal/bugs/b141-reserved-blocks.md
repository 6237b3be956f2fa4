# B141: root's reserved blocks were taken for a full disk

**Found by** an independent reading of the fix for [B45](b45-small-disks.md).

**How it showed.** A replica that ran as root on ext4, with only the reserved blocks left, refused puts that it could have written.

**Cause.** Free space was measured as any user sees it. Since B45 that figure refuses puts, where before it only hurried checkpoints.

**Fix.** Root on ext4 counts the reserved blocks, less those that the file system keeps for itself. The root of a user namespace does not.
A reserve that is granted to another user, or lies under an overlay, is still not counted.

**Cost.** None.

**Test.** `disk.TestRootCountsTheBlocksThatAreReservedForIt`.
