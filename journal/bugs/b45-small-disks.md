# B45: data within the quota filled small disks for good

**Found by** an independent test of what [this journal](../small-disks.md) had admitted.

**How it showed.** With 350 MB on disks of 500 MiB, no delete, renewal or linearizable read was answered. And a follower that was away while the data grew from 300 to 500 MB never caught up,
on the 1,200 MiB that the others ran on.

**Cause.** Only a base frees a disk, and it must fit beside the last one. Nothing kept the state below that. A replica then refused all entries, the delete too, until it had written a base that could not fit.
A copy likewise had to fit beside the old chain.

**Fix** (`replica/room.go`). Each replica measures what its disk could hold, and reports it. The leader goes by a quorum's figure and puts its decision in the entries, so no replica's own disk decides a command.

| A quorum's disks | The leader |
|---|---|
| Cannot hold two bases with the whole history | Keeps less history |
| Can only just hold two with next to none | Refuses growth, as over the quota |
| Have had no room for a base for 15 s, since something else took it | Refuses every put. The log then has the room that is left, for deletes and renewals |

A loss of room counts only once it has lasted 15 s. The first version acted at once, and the random seeds showed what that does: a disk that was full for a moment failed writes that used to wait.
[It also went on refusing](b113-puts-stay-refused.md) after the room had come back.
On a small disk, segments and the log between checkpoints are smaller too. A base is now estimated by its size on disk, kept results included, and not by the keys' memory, which for small keys is several times more.

A replica whose copy has not fitted for 15 s removes its old checkpoints first, if a quorum is working without it and has committed more than it holds. Each of those then has all that it gives up.
One that is stuck behind a base that cannot fit starts such a copy. If it crashes before the copy ends, it finds its folder damaged, and catches up as any damaged replica does.

**Cost.** Data is limited to a little under half of the disk: 211 MB on 500 MiB in the first case above. A disk of the documented size is far from any of this. While a copy replaces the chain, that disk counts as lost.
If another program takes the last byte of a majority's disks, the cluster still stops until there is room.

**Test.** `sim.TestSmallDisksRefuseGrowthWhileADeleteStillFits`, `sim.TestDisksThatHaveShrunkBelowABaseStillTakeADelete` and `sim.TestAFollowerCatchesUpOnADiskThatSufficesForTheOthers`.
