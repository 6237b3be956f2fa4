# B113: puts stayed refused after full disks had room again

**Found by** an independent test of the fix for [B45](b45-small-disks.md), which had caused it.

**How it showed.** Another program filled a majority's disks for 40 s. With 14 GB free again, every put still got "database space exceeded", even after every key was deleted.
One disk that had been full did the same once the quorum needed it.

**Cause.** The shortage made a checkpoint due early, and that failed. Only a later checkpoint's success ended the replica's report of having no room. But with room again none was due, and with puts refused none became due.

**Fix.** A checkpoint that ran out of room stays due. And the failure is forgotten as soon as the disk has ample room, so that puts do not wait for a long file.

**Cost.** A shortage that the file system's free space does not show, such as a user's quota, no longer keeps the log's last room for deletes. Writes wait, as they did before B45.

**Test.** `sim.TestPutsResumeWhenFullDisksHaveRoomAgain`.
