# B431: `TestNoisyVMs` failed on its usual seed

**How it showed.** `vms-faults` failed on seed 1, by 68.42 ms against 68.07. Of seeds 1 to 24, none failed at `e153f93` and three or four did later, so a regression was suspected.

**Wrong guesses.** That hedged renewals, or writes that the fixed cache of duplicates forgets, had filled the leader's link. These are means over seeds 1 to 90.

| | `e153f93` | Now |
|---|---|---|
| Leader's appends with entries | 70.65 MB/s | 70.68 MB/s |
| Its other messages to peers, which now have a longer lineage | 0.64 MB/s | 1.00 MB/s |
| Puts logged twice | 59 KB/s | 48 KB/s |
| Renewals logged once | 300 KB/s | 277 KB/s |
| Renewals logged twice | 0.5 KB/s | 2.1 KB/s |
| Dropped segments in a run | 6,872 | 7,202 |
| Healthy p99, median | 41.7 ms | 41.8 ms |
| Whole run's p99, median | 91.7 ms | 91.3 ms |
| p99 after a leader's pause of 60 ms, seeds 1 to 16 | 121 ms | 126 ms |
| Seeds that fail | 68, 76, 89 | 1, 2, 8, 38, 57, 68, 85, 89 |

The link carries 0.2% more of its 160 MB/s. No measure moved enough to bisect on. Three failures against eight may be chance (six to one among the seeds that differ, p = 0.13), but a small regression is not ruled out.

**Cause.** As in [B86](b86-chosen-seeds.md), a long pause falls in a fault's last second, and the leader's link clears the backlog slowly.

| Seed | In that second | Its p99 | Without that pause |
|---|---|---|---|
| 1 | all five stop for 39 ms | 90 ms; 100 with no fault; 80 at `e153f93`, with as many drops | 30 ms |
| 2 | the new leader pauses for 71 ms; at `e153f93` another led | 160 ms | 28 ms |
| 8 | the new leader pauses for 103 ms; at `e153f93` another led | 265 ms | 46 ms |

**Tried: fewer rounds.** [This patch](../data/b431-round-spacing.patch) spaces the leader's rounds by half a round trip, up to 1.6 ms. Its Raft messages fall from 13,000 a second to 6,100, and the healthy p50
from 16.2 ms to 15.0. Of seeds 1 to 24 only 24 fails. But that is luck: a backlog is bytes, and the p99 after a pause stays at 125 ms. It also fails `TestHedgesDoNotProlongAChangeOfLeader`. It was left out.

**The test now.** `vms-faults` keeps its load, faults, seed and limit of 5 s. A span's p99 may be twice the healthy one, as before, or that of the same span in the same run without faults, up to three times the healthy one.
That alone would excuse what harms both runs, so `vms-unstopped` plays the faults without the stops of all machines, with the old scoring.
Both fail if leaders are never replaced, and if only the last replacement is held back for over 5 s. Commands time out in those runs too.

**Cost.** Two more runs of 30 simulated seconds. A change that makes a stop of all machines dearer, with and without faults alike, fails this test only beyond that factor of three, which a review of the change added.

**Still open.** Seed 2 still fails. The slow clearing of a backlog is B86, whose only known remedy is spreading.

**Since then** batches are [always spread](../fan-out.md#without-a-flag), and the test has its first scoring again.
