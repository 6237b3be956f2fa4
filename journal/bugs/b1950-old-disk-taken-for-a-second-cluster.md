# B1950: after many swaps, an old disk is taken for a second cluster

**Open, and not traced.** One of 400 fresh seeds of `TestSeedsWithSwaps` showed it: 121664540871468.

After many changes of members, r5 restarts from a disk of term 1, when the cluster is in term 13. Within 17 ms it logs that it "has gone on from an old disk as a second cluster", and a replica that says so answers nothing.
Its log shows no election in that time, so the diagnosis is probably false, and it should have caught up. The run stops at that line, so it is **not shown** that no second history exists.

The seed passes without the fix of [B1891](b1891-late-word-from-a-learner.md), which changes its course. That does not say which is at fault. Begin at `forks.Guard.Outgrown`.

**Test.** `sim.TestAVeryOldDiskAfterSwapsIsNotTakenForASecondCluster` replays the seed. It needs a scripted case, since any change of timing can hide it.
