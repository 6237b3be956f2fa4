# B1540: far apart, a loss of 0.1% failed a third to a half of all calls

**Found by** an independent stress test: five real replicas 30 to 80 ms apart, each losing one packet in a thousand, under 5,000 commands a second with values of 1 KB.

**Cause.** Connections to peers were forced to use CUBIC, which takes every loss for congestion. Its window then stays near 56 KB, which at 50 ms is 1 MB/s. Every leader looked slow.

**Measured.** Each cell is one run of 35 s on a busy machine. The p99 is that of native writes, in each five seconds.

| Peers use | With the loss | Without it |
|---|---|---|
| CUBIC | 64,750 of 177,567 failed; the term rose by 6 | none failed; p99 179 to 208 ms; no verdict |
| BBR, if the round trip is 10 ms or more | none failed; p99 127 to 356 ms; the term rose by 1 | none failed; p99 162 to 370 ms; followers were often judged behind |
| CUBIC, until loss holds a far connection back | none failed; p99 149 to 351 ms; no change of leader; followers were often judged behind | none failed; p99 162 to 195 ms; no verdict |

BBR's cost is probably its search for the least round trip, for which it keeps four packets in flight for 200 ms in every ten seconds. That was not traced.

**Fix.** A connection changes to BBR once its round trip is 10 ms or more, it has lost three packets in its last 30,000 at most, and data waits for its window. It stays so until it is made anew.
That needs a kernel that has BBR, and allows it to the replica's user. Without it the connection keeps CUBIC, and the bug.

**Test.** `peer.TestOnlyAFarConnectionThatLossHoldsBackLeavesCUBIC` has the rule. No test in the repository runs real connections over a far and lossy path.

**It needs processors to spare.** On a machine with three to five times as much work as cores, five runs failed 1,304 to 81,095 calls, both [before and after](../backlog-pace.md) a change to the clients' pace.
One run at `3a88f80e` on the same machine, when idle, failed none of 225,459, with one change of leader.
