# B770: the wait between rejoins outlived the stall that caused it

**Found by** reading [B633](b633-rejoins-pile-up.md)'s fix. It set the time of the next rejoin entry when it logged one, as far ahead as the state loop had stalled. The end of the stall did not bring that forward.
A leader that had kept its place then confirmed no restarted replica, for up to as long again. No answer was wrong, but the cluster was one member short.

**Fix.** The wait is worked out each time: 100 ms, and half of the stall so far. The gaps still double while it lasts. Clearing the deadline when the stall ends would need more state, and was not built.

In the simulator, the leader and one follower of three stalled. The other restarted during the stall, and again just after it.

| Stall, s | 5 | 8 | 15 | 28 | 55 |
|---|--:|--:|--:|--:|--:|
| Confirmed after, s, before | 2.08 | 6.23 | 13.54 | 0.55 | 2.15 |
| With the fix | 0.01 | 0.04 | 0.19 | 0.01 | 0.01 |

The first attempt stalled only the leader, and showed nothing, since it was replaced.

**Test.** `sim.TestAStallThatHasEndedDelaysNoRejoin` fails without the fix. Its first draft also wanted the same leader at the end, which nothing promises: with the fix, that run ends with another.
