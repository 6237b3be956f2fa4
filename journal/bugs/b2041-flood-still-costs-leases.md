# B2041, open: a sudden flood of starved replicas still costs leases

[B57](b57-starved-overload.md) was closed on the simulator's word. [A check](../check-of-the-fourth-version.md) ran its first case again on real processes.

**How it shows.** Five replicas have a tenth of a core each. 1,500 of Steadyhand's clients only keep leases of 8 s alive, and 1,500 others offer 15,000 puts of 1 KB a second, for 40 s.

| Run, on a busy machine | The holders' longest pause | Connections opened | `KeepAlive` ended, and the lease expired |
|---|--:|--:|--:|
| 1 | 766 ms | 25,904 | 496 |
| 2 | 60 ms | 20,106 | 50 |

**In the simulator** B57's test passes with little to spare. `KeepAlive` would give up none of its 1,500 leases, but 1,470 if the cores are 1.5 times slower, and 1,490 if they are twice as slow. That is one seed each.
Without the flood those cores carry the renewals.

**Cause.** It has not been traced. B57's was that the first second's calls took longer to read than a TTL, and its fix made them fewer without bounding that time.
The real clients also opened over five times as many connections as the 3,700 that the simulated ones did, though in twice the time.

**Test.** `scenario.TestASuddenFloodOfStarvedReplicasWithSlowerCoresCostsNoLease`.
