# B381: stalls that each end with a new leader slowed the lease clock

**Problem.** A new leader counted from when it *received* the last tick, since it could not tell when that was sent. If a stall held the tick up, and the leader
changed before it logged another, the stall was never counted. Leases only ended late, never early.

In the simulator, every link was frozen once in 2 s, and an abandoned lease of 60 s lasted:

| Each stall | Elections | As it was | With silences remembered as slow commits | With elections remembered so |
|---|---|---|---|---|
| 0.7 s | 40 | 89 s | 81 s | 89 s |
| 0.9 s | 42 | 98 s | 96 s | 98 s |
| 1.4 s | 1 | 64 s | 64 s | 64 s |
| 1.8 s | 1 | 66 s | 66 s | 66 s |

On three real replicas with stalls of 0.9 s, leases of 10 s ended up to 7.6 s late. Changes of leader were not counted there.

**Wrong guess.** Both attempts assumed that the new leader's first tick was capped. A trace showed that it was short. They are kept as
[one patch](../data/b381-silence-as-pace.patch) and [another](../data/b381-election-as-pace.patch).

**Fix.** While there are leases and the next tick is overdue, a replica's reports name the last tick that it proposed, and its age. A successor counts from that long before the report arrived (`lease.Origin`).
A delayed report only makes that moment later, so no time counts twice. The age leaves out time in which the proposer did not run, and the limits for outages apply as they would have to the proposer.
The successor's first tick also says how long that tick took to commit, so that the next stall may count for over 500 ms.

The same lease, in one run each:

| Each stall | No report | Counting from the proposal | And passing on the commit's length |
|---|---|---|---|
| 0.5 s | 79.0 s | 61.1 s | 61.0 s |
| 0.7 s | 82.7 s | 62.8 s | 61.4 s |
| 0.9 s | 97.6 s | 65.0 s | 61.8 s |
| 1.1 s | 63.1 s | 63.1 s | 63.1 s |
| 1.4 s | 63.7 s | 63.7 s | 63.7 s |

A replica ignores such reports once it leads, since it may have answered `TimeToLive` by the later moment.

**Left as it was.** A stall is still lost if the proposer dies in it, or is not heard before the election ends. And two successors may have different origins for one tick.
If the first answers `TimeToLive` and commits no tick, the second may count time that the answer left out. That follows from the code, before this fix too, and no run has shown it.

**Test.** `sim.TestSilencesThatRecurDoNotSlowTheLeaseClock` fails without the report, for the three shorter stalls. `sim.TestNoLeaseEndsEarlyWhenStallsEndWithNewLeaders` guards the other side:
a renewed lease of 2 s lasts, and an abandoned one lasts as long as `TimeToLive` said.
