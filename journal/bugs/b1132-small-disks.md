# B1132 to B1135: four faults of small disks

**Found by** an independent test of full disks and memory limits.

## B1132: a copy could not have the room of the old log

**How it showed.** A follower that was short of disk gave up its checkpoints for a copy that never fitted. When another replica then died, deletes and renewals stopped.

**Cause.** Its log stayed, though it is of no use without the checkpoints. Nor did it count as room that the copy could have. A copy that did fit was at once followed by another, since the empty chain had been taken for the disk's usual use.

**Fix.** The log is released with the chain, and counts beforehand. A new base resets that measure. The condition for giving anything up is unchanged.

**Test.** `sim.TestACopyMayHaveTheRoomOfTheOldLogToo` never catches up without the fix.

An independent test, which only read the next two fixes, killed a replica 60 ms after it gave up its chain, then all, then the leader: nothing acknowledged was lost, and three leases that were renewed only at the killed replica expired.

## B1133: on disks at their limit, the leader changed at every base

**How it showed.** Three disks of 300 MiB were full to their limit, under 8 MB of overwrites a second. The term rose 22 times in 30 s, and 38 times with one follower out.

**Cause.** Each replica's log waits for each base, here for a fraction of a second. It called itself unfit meanwhile, and an unfit leader is replaced at once.

**Fix** (`diskBarsLeading`). Such a wait makes a replica unfit only after a second, unless no base fits, or some voter has a disk that is a quarter larger. The same runs then had no change of leader. Puts stalled for 0.1 s at most, against 0.3 s.

**Cost.** Where all the disks are that small and a base takes many seconds, writes wait for a second before the leader is replaced.

**Test.** `sim.TestBriefWaitsForBasesChangeNoLeader` has 34 new terms without the fix.

That test then passed only by luck. A base could still fail at its very end, since it holds again what is overwritten meanwhile. The second's pause after that changed the leader.
Four ways of holding the log sooner each failed it in some timing. One also stopped the cluster for good, as an independent test showed with 103 MiB left beside 100 MB: the log waited for a base that was not due (`sim.TestAShortLogNeverWaitsForABaseThatIsNotDue`).
Now such a base is written again at once, and is no shortage. That alone failed in one timing of 12, so a disk's limit is also lower by one window of entries, where that is under a sixteenth of it. All 12 then passed.

## B1134: after a restart, the log blamed the wrong limit

The alarm is part of the state, but a start doubts its disk's size for 15 s. So the log named the fullest of the other limits, at a quarter of its size. It now waits for a limit that is near enough to explain the alarm (`node.TestAnAlarmIsNotBlamedOnALimitThatIsFarOff`).

## B1135: beside a short disk that needs a copy, one death stops the cluster

It is **still open**.

**How it showed.** A follower of three had too little room for two bases, so it fell behind for 15 s before each copy. The other follower then died. No delete or renewal was answered until there was room.

**Cause.** The short one can acknowledge nothing until it has stored a copy. It gives up its files for that only while a quorum works without it.

**A fix that was undone.** The short one gives up its files only if an entry beyond its own was committed without it. All that it holds was then on a quorum of other disks, so the fix counted a member that had since gone down.
Deletes then resumed within 22 s on real processes. But an independent test let that member lose its disk, and restarted the short one amid its copy. One lost disk then ended in a wait for `accept-risk`, with all three up.
Nobody can know what an absent member still has, so only those present count again.

A copy without the history, for when the whole did not fit and no trim could be committed, was undone with it.

**Test.** `sim.TestADeathBesideAShortDiskThatNeedsACopyStopsNoDelete` is expected to fail.
