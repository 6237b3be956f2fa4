# B83: with two replicas out during a burst, p99 does not come back

**Found by** an independent test with real replicas, at 80,000 to 105,000 commands a second. **It is a limit of capacity**, as far as the simulator shows.

**How it showed.** p99 settled at 2 to 6 times its healthy value, and no command failed.

**Cause.** In the simulator it is capacity. The load rises from 50,000 writes a second, where p99 is 4.8 ms, and the leader and a follower then freeze. These are one seed each.

| Burst | Settled p99 with no fault, ms | With two frozen | Busiest replica's calls, over the mean |
|--:|--:|--:|--:|
| 80,000 | 5.5 | 6.9 | 1.06 |
| 105,000 | 6.4 | 8.0 | 1.07 |
| 135,000 | 7.9 | 9.5 | 1.09 |
| 150,000 | 9.9 | **12** | 1.04 |

The burst alone uses up most of the factor of two, and three replicas answering every client add a quarter. The leader was replaced once, within 15 ms where that was looked at, and clients spread evenly.
A small quota and loss in place of the freezes, hosts that steal a tenth of each core, and quotas of 2.6 cores all recovered within 0.7 s at 105,000.

A cluster of only three replicas, with no fault, does no better in the burst of 150,000: its p99 settles at 12.0 ms on both of two seeds, against 13.0 and 12.0 with two of five frozen. Before the burst all had 4.7 to 4.9.
The model has no garbage collection, and its state is small. So this does not show that real replicas lack only capacity, and their runs have not been repeated.

**Fix.** None. No late or wrong reaction was found. It is among the README's known limits.

**Cost.** None.

**Test.** `scenario.TestThreeReplicasShareABurstEvenly`. `TestTwoOutInABurstCostOnlyTheirCapacity` holds the same load and faults to within a quarter of the cluster of three.
It replaces `TestThreeReplicasCarryAGreaterBurstAsQuickly`, which was expected to fail, and asked for a p99 that three healthy replicas do not reach.
