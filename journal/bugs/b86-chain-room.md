# B86: `TestTheChainLeavesRoomForABase` passed only on some seeds

**Found by** a review of what [this journal](../small-disks.md) had admitted.

**How it showed.** On its smallest disk it failed 5 of the `-script-seed`s from 73 to 172. In two, a write was never acknowledged. In three, the test's own check found that the data was not of the size that the disks were made for.

**Cause.** Two. Nothing kept the state within the disks, so replicas that outgrew theirs stayed full: that is [B45](b45-small-disks.md). And the test drew its values' sizes at random, beside a load
that went on adding large keys, so its data was anywhere from 1.73 to 2.14 MB, on disks sized for 2.10.

**Fix.** With B45 mended, the unchanged test still failed 5 of those 100 seeds: three by its own check of the size, and two where a write was not acknowledged, in one of them visibly refused for want of space.
No system can pass a check of the test's own random numbers, so the test's data is now fixed. The disks, limits, pauses and deadlines are as they were.
The 250 values are 8,300 bytes each and the load's own are small, so the data is always within 2% of the most that the test allowed. On its own seed it had been 6 to 14% below.

**Cost.** None beyond B45's.

**Test.** `sim.TestTheChainLeavesRoomForABase`. On its smallest disk it failed 1 of the seeds 0 to 9 before B45 was mended, and none of 0 to 29 or 301 to 380 after.
