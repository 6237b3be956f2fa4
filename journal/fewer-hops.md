# Fewer hops across zones

**Problem.** A command through a follower took six hops, and four clients in five use a follower. With round trips of 10 ms the median of mixed traffic was 38 ms.

**The two remedies conflict.** A follower that counts acknowledgements can answer a write before the leader knows of the commit. The leader's commit index is then too old for a read.

| The index for a read | Why not |
|---|---|
| The leader's commit index, with a quorum's word that it still leads | It is stale, unless writes keep their six hops. |
| The leader's last index | It names entries that have only just left, so a read takes five hops and a sync. Only reasoned about. |
| **The most that any of a quorum has on disk** | Those entries' acknowledgements arrive with the answers, so a read takes four hops. It waits if a majority's disks do. |

A follower commits only what the leader has *released*. That gives the leader's own reads an exact bound, and lets it keep changes of membership to itself. A leader with no far follower releases nothing, and so works as before.

**Measured** in the scenarios' model, with 60,000 mixed commands a second, once each. Commits and polls were not measured apart. The lower quartile is reads, and the upper one writes.

| Round trip | Quartiles and p99, through the leader | Direct |
|---|---|---|
| 0.4 ms | 1.7, 2.7, 3.4, 4.4 ms | 1.1, 2.5, 3.1, 4.1 |
| 2.4 ms | 7.4, 8.2, 9.4, 10.9 | 5.2, 6.6, 7.8, 9.0 |
| 10.4 ms | 29.2, 32.6, 34.3, 35.9 | 21.3, 22.9, 27.1, 31.8 |

With real processes on a quiet 32-core machine, `861b0a1` and `9f9feeb` ran in turn, for 12 s on 100,000 keys, with round trips of 10 ms. The second has much other work too.
The medians were 37.5, 38.1 and 38.2 ms, and then 28.9, 31.7 and 29.3. That is 3.3 to 3.4 times a ping, and then 2.5 to 2.6.

**Cost.** At any distance a follower goes from 1.3 cores to 1.75, and the leader from 2.15 to 1.9. That buys next to nothing within one zone, so it begins at a round trip of 1 ms.
That is the least ever seen, which load cannot raise.

**Safety.** With `DIRECT`, `rejoin.pml` goes on counting a term's acknowledgements and answers after its leader has gone, under lost disks and power cuts. `direct.pml` has changes of membership, in one term.
No model has both at once; the simulator's seeds do. Five broken rules are caught by the models, and five planted bugs by the seeds and scripts.

**Found on the way.**

- A later round confirms earlier ones, and a poll always beats the leader. `TimeToLive` needs the leader's clock, so it would have starved. It has rounds of its own.
- A released entry may never commit. A read that had been given its index would wait for the next leader's log to grow that long, so the leader answers only after the commit.
- The first `direct.pml` followed a read answer by answer, and passed seven million states with four replicas. Disks only grow, so one check of each state is enough.
