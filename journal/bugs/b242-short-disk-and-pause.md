# B242: with one disk short of room, a short pause of another replica failed puts and dropped the history

**Found by** an independent test of the operator's tools.

**How it showed.** One follower of three had long had 5 MB free. In three pauses of 0.6 s of another replica, 17 of 207 puts got "database space exceeded", and every replica dropped nearly all of its history.

**Cause.** A [loss of room](b45-small-disks.md) has to last 15 s, but the absence that makes it decisive counted after 300 ms.

**Fix** (`replica/room.go`). The leader works out the limit twice: by the voters that can acknowledge now, and by every voter's last report. While the two differ, it goes by the last reports: for a second as to puts and growth, and for 15 s as to history.
Puts cannot wait 15 s too, since the short replica may take no entries until they are refused, and renewals would wait as long. On real processes no put now fails and the history is kept, whether the leader or the follower pauses.

**Cost.** When the replica with room has really gone, deletes and renewals may wait a second longer than they did. An absence of over 1.3 s still has puts refused while it lasts.

**Test.** `sim.TestAPauseBesideAShortDiskRefusesNoPutAndKeepsTheHistory`.
