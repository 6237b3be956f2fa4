# B1033: with no room even for an increment, renewals and ticks use up the rest

**Found by** an independent attempt to break the fix of [B920](b920-refused-puts-fill-disk.md). It is **still open**, after three attempts.

**How it showed.** Another program left 6 to 7 MiB on each disk. With 40,000 leases and 13,200 renewals a second, no renewal or delete was answered after 75 to 90 s, in both runs. With 10 MiB it held for the 180 s that were tried.

**Cause.** Only a checkpoint frees the log, and each holds all the leases and sessions. With room for less than two copies of those, none is written. Renewals and ticks have no ration.

**No fix was seen at first.** No rule can make finite room last while the log must go on. Rationing renewals would end live leases. Stopping ticks and renewals early, to keep the last room for a delete, has to count as an outage on the lease clock. That was not built.

## A second attempt: room that is set aside beforehand

Only a checkpoint frees the log, and it needs room for the leases and for the changes since the last. So no rule helps once that room is gone, and it has to be taken first.

[The attempt](../data/b1033-reserve.patch) kept the next increment's size, and three times the small state, in a file. That counted as free, and was given up to the replica's own writes as they needed it. The test above then passed.

It did not hold on real processes. Three replicas had 150 MB and 40,000 leases on ext4, beside a program that took whatever came free, as one that fills a disk usually does.
A failed checkpoint hands its room back to the file system, where the other program got it first. One replica's room fell from 195 MB to 17 MB in 6 s, and it wrote no checkpoint in the 90 s after that.
Meanwhile every healthy replica had paid 85 MB, and a large one would pay up to 1 GiB. So it was not kept.

What is left to try: write checkpoints and segments only into files that are recycled, so that no room is ever handed back.

Stopping ticks and renewals early was thought through again. It would get the test's delete logged. But no base fits while the leases alone do not, so the delete would free nothing.

## A third attempt: the replicas take turns at a copy

Both attempts looked for room on one disk. But a replica needs none for a new base if it first gives up the old, and it may do that once the others have committed an entry without it.

**The design,** which commit `6ec77f3a` has (`Checkpointer.shouldStepAside`). Puts have been refused for 15 s, no increment fits, and the log has taken a third of the room. A replica then takes no entries for half a second, if a quorum of others is working.
If they commit meanwhile, it gives up its files and copies the state, as a lone short disk always has. That condition lets only a minority do so at once.

In the first real run another program took what was freed, and a replica was left with no checkpoint and no room. So a discarded chain is now freed only as the copy needs it, and a copy that fails keeps its room.
In the second, the cluster stopped after 190 s: one replica had begun its copy, and then took its disk for one that another program had filled. The decision now stands until the copy ends.

| 150 MB, 40,000 leases, 13,200 renewals a second, 6 MiB left | In 300 s, one run each |
|---|---|
| The other program takes its room once | No stop, and one copy. |
| It also takes whatever comes free | No stop, and 33 copies. But see below. |

Two further runs of the second row ended worse than without the fix: the cluster stopped, and one replica had no files. The other program gains a little at each turn, until a copy does not fit.
So a replica now takes its turn only if its chain alone is larger than a base. The one real run of that version needed no turn, so it shows nothing of them.

**Why it was undone.** It left open every disk whose chain has nothing to spare, and its last form had run only in the simulator. The bug is a stop that ends when there is room. The turns could instead leave a healthy cluster with one copy fewer of its data.
The discarded chain still keeps its room, which also helps a lone short disk.

**Cost.** During a turn one disk is without its files and so counts as lost, and the leader changes when its own turn comes. A replica forwards its clients' calls during its copy.

**What no rule can mend.** With no quorum of others, as in a cluster of one or with one of three down, a replica's files hold writes that only they make durable. Its log then ends with its room.
Nor are files given up on a disk whose last room went to another program, which would take theirs too. Both are a majority of full disks.

**Tests.** `sim.TestTimeAloneNeverFillsDisksThatHaveNoRoomForTheLeases` is expected to fail. `checkpoint.TestADiscardedChainKeepsItsRoomForTheNextBase` covers what was kept.

## B1284: a restart amid the copy hands back its room

This is **open**, and was found by an independent test of the turns. A start removes the discarded chain as damaged. The other program then takes its room, and the copy cannot fit until room is freed: in three runs of three.
A lone short disk gives up its files in the same way, so this outlasts the turns. No fix was tried. A start could keep those files until the next base needs their room.

`checkpoint.TestADiscardedChainKeepsItsRoomAcrossARestart` is expected to fail.

**How soon B1033 shows.** With 40,000 leases and under about 10 MiB free, renewals and ticks use up the rest in 80 s at 13,000 renewals a second.
