# B381: stalls that each end with a new leader slow the lease clock (open)

**Problem.** A new leader counts from when it *received* the last tick, since it cannot tell when that was sent. If a stall holds the tick up, and the leader
changes before it logs another, the stall is never counted. Leases only end late, never early.

In the simulator, every link was frozen once in 2 s, and an abandoned lease of 60 s lasted:

| Each stall | Elections | As it is | With silences remembered as slow commits | With elections remembered so |
|---|---|---|---|---|
| 0.7 s | 40 | 89 s | 81 s | 89 s |
| 0.9 s | 42 | 98 s | 96 s | 98 s |
| 1.4 s | 1 | 64 s | 64 s | 64 s |
| 1.8 s | 1 | 66 s | 66 s | 66 s |

On three real replicas with stalls of 0.9 s, leases of 10 s ended up to 7.6 s late. Changes of leader were not counted there.

**Wrong guess.** Both attempts assumed that the new leader's first tick was capped. A trace showed that it was short. They are kept as
[one patch](data/b381-silence-as-pace.patch) and [another](data/b381-election-as-pace.patch).

**Not tried.** The former leader could report how long ago it proposed its last tick. That is a safe lower bound on what its successor may count.

**Test.** `sim.TestSilencesThatRecurDoNotSlowTheLeaseClock`.
