# B85: one ordinary pause replaced a healthy leader

**Found by** the simulator, when three more bytes in each entry changed its timing.

**How it showed.** `TestNobodyIsAccusedInGoodHealth` had passed by the luck of its seed: it failed on 8 seeds of 13. In most, one pause of 15 ms, which healthy machines have about once a minute,
replaced the leader. In four, a replica was found slow because its replies took "4.2 ms against 4.2 ms on its peers".

**Cause.** The limit on silence follows the pauses that most machines have made in the last 4 to 8 s. Pauses that come every few seconds often leave that window empty, and then the limit is 5 ms.
Separately, the rule for a mild delay on a pair compared a path with its own best, and with an average that lags, so it could trip when most paths grew at once.

**Fix.** For a minute after any other replica has paused for 3 to 10 ms, the leader may be overdue by 16 ms. And a mildly longer path must also be longer than a quorum's are now.
Of the eight seeds that were run again, all of which had failed, one still does: its leader pauses for 15 ms before any other machine has paused at all. That cannot be told from a frozen leader on
quiet machines, which `TestAFrozenLeaderIsReplacedBeforeAnyVerdict` requires to be replaced within 18 ms.

**That part is still open.** It is the likely cause of the changes in a new cluster's first second, when no pause has been seen yet, but that is not shown.
Bulk loads changed no leader in the simulator (400 MB a second offered, in values of 1 and 16 KB, two seeds each). The misses that were put down to the host have not been rerun on real replicas.
The simulator did find [two late reactions on noisy machines](b86-chosen-seeds.md).

**Cost.** On most real machines a frozen leader is now replaced after about 21 ms of silence, where it was 10 ms at best.

**Test.** `sim.TestWhereMachinesPauseBrieflyALeaderMayPauseLonger`, `sim.TestPathsThatAllGrowLongerAccuseNobody`. Expected to fail: `sim.TestTheFirstPauseOfAllReplacesNoLeader`.
