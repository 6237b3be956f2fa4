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

## Why the first pause stays

`sim.TestAPauseIsAFreezeUntilItEnds` plays a pause of 15 ms and a freeze. Every message and its time are the same until the pause ends. That leaves under 3 ms, of the 18 that a freeze may last,
to agree on a change and hold an election with its two syncs. The silence that is allowed before any pause has been seen was varied, on 40 seeds each, half a second into a new cluster:

| The leader may be overdue by | Paused leaders replaced | Frozen leaders that lasted over 18 ms | The longest |
|---|---|---|---|
| As it is, or 8 or 9 ms | 40 | 0 | 18 ms |
| 10 ms | 36 | 15 | 19 ms |
| 11 ms | 17 | 36 | 20 ms |
| 12 ms | 1 | 40 | 21 ms |
| 13 ms | 0 | 40 | 22 ms |
| 16 ms | 0 | 40 | 25 ms |

No limit serves both. Always allowing 16 ms would end this bug and remove a rule, at 7 ms more for a freeze on the quietest machines. That is well within promise 3, but fails
`TestAFrozenLeaderIsReplacedBeforeAnyVerdict`, so it was not done. Allowing it only in a cluster's first second would fit between the two tests, and leave the same bug a second later.

## Within the promises

[slowness.md](../../docs/internals/slowness.md#who-leads) says that a follower wants a change after "10 ms of silence on quiet machines", and that a mistake costs "about 5 ms, once". A pause of 15 ms is such a silence.
What is promised is that changes do not keep coming, and that p99 is back within 5 s. Nothing says that a leader which pauses is kept.
`sim.TestTheFirstPauseOfAllCostsAtMostOneChangeOfLeader` has the same pause and seeds. It requires at most one change, no delay much beyond the pause, and a normal p99 after 100 ms.
