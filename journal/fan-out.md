# Taking the fan-out off the leader

**Problem.** At 60,000 writes of 1 KB a second a leader sends 260 MB/s, which is all that [our virtual machines](machines.md) can. Any backlog then made it slow, and the next leader too.

| Option | The leader sends | Why not |
|---|---|---|
| Followers pass the log on, in a tree | half | Every follower below a slow one is slow too. Only reasoned about. |
| The leader names a batch once followers have acknowledged a copy | a fifth | A wait at the leader, on every write. Only reasoned about. |
| **Doors send copies, and the leader leaves gaps at once** | a fifth | A copy can lose the race with its append. |

A follower that lacks a batch holds that append and those behind it, and asks the leader for just that batch. Dropping the append would make Raft probe and send everything again.
About 1% of gaps were asked for, and 3.5% on busy hosts. Only an entry's first sending has gaps, and a checksum covers the whole, so Raft and the log never know.

**At first it needed a flag** ([no longer](#without-a-flag)). From inside, a full link looks like a slow one, and is found too late: the leader is replaced first. Always spreading would cost a fast network three more
messages a batch for nothing; followers used about 0.2 cores more. Neither alternative was built.

`lab run narrow`, 5,000 writes a second with every link capped at 120 Mbit/s, once each on a shared machine, just before `66d02c1`:

| | p99 under the cap | Failed | Changes of leader |
|---|--:|--:|--:|
| not spread | never recovered | 39,499 | 6 |
| spread | 9.3 ms, against 9.9 before it | 0 | 0 |

**What failed.** The simulator found that a batch which arrives twice can be in one append twice, and the first use had removed the copy. Copies now only age out.
At first the leader also sent whole the batches of any door that it suspected, and doors gave up on a follower 200 ms behind. Both add to the leader's link just when it is full, so the
first rule went and the second became 500 ms. That was reasoning, after the first run below, and was not measured alone.

## Without a flag

**Problem.** With default flags, on links of 1 Gbit/s, a third of 60,000 writes a second failed.

Both remedies were built, and played once in the scenarios' model. Writes step from 10,000 a second to 60,000, for two seconds.

| Spread | p99 on 1 Gbit/s and 2 ms | p99 on wide links | Cores there: leader, follower |
|---|--:|--:|--:|
| never | 2,764 ms | 4.8 ms | 1.94, 1.26 |
| [once a link has been measured full](data/fan-out-by-measure.patch) | 69 ms | 4.8 ms | 1.94, 1.26 |
| **always** | 13 ms | 4.9 ms | 1.86, 1.54 |

A link shows its rate only by filling, so measuring costs a stall at the first peak after each start of the cluster. Always spreading costs each follower a quarter of a core, which leaves it less busy than the leader.

**Choice.** A frontend copies every batch from 781 bytes up. There is no mode, no meter, and nothing for the leader to announce, and four timing constants went.
`--link-mbit` only scales that size. Above 64 KB, a batch is copied only if links have been seen to carry its copies in 100 ms. Otherwise the followers would ask the leader for it too, on the very links that can least afford that.

**Memory.** The flag used to set 128 MiB aside. Even 16 MiB, for everyone, left 5 GiB too small for two million keys. So a batch is now left out once for each follower, which drops its copy on use,
and what little waits shares the window of unapplied entries.

These are single runs of the scenarios, on seed 1.

| | Before | Always spread |
|---|---|---|
| `narrow-creep` | 243,300 fail | none; p99 8.5 ms |
| `narrow-links`, p99 | 997 ms | 9.7 ms |
| `two-narrow-from-the-start`, p99 | 175 ms, and two changes of leader | 6.4 ms, and none |
| `vms-faults`, p99 | 126 ms | 51 ms |
| 60,000 writes on wide links, p50 and p99 | 3.6 and 4.9 ms | the same |
| 180,000 writes on wide links | 13 and 20 ms | 14 and 21 ms |
| `peak-bandwidth`, recovery | 100 ms | 200 ms |
| `peak-bandwidth-pauses`, recovery | 100 ms | 300 ms |

**With real processes,** on a quiet 32-core machine, `861b0a1` and `9f9feeb` ran in turn: 60,000 writes a second for 12 s, 100,000 keys, 2 ms, 1 Gbit/s. The second has much other work too.

| Run | Failed before | Failed after | p99 after |
|---|--:|--:|--:|
| 1 | 336,835 | **1,412** | 2,475 ms |
| 2 | 325,626 | 0 | 24 ms |
| 3 | 345,531 | 0 | 23 ms |

**The first is a miss, and its cause is not known.** Two replicas sent next to nothing, so they had no clients, and the other three sent 90 MB/s each. The bulk load before it may have left those two behind.

**Wrong guess.** The leader let a copied batch keep its duplicates, since they cost its link nothing. But in an overload replicas then applied about 200,000 writes a second of 180,000 offered.
A gap now names the commands that were left out, and the follower cuts its copy likewise. That came after the runs above, and was not measured.

**The cost: a narrowed link is less plain.** In the last row the leader's link is cut to 400 Mbit/s. That was far below what it sent, and is now nearly enough, so its queue grows slowly. The test wants it
replaced within 75 ms, and that took 278 to 314. Raising `narrowedShare` to 0.8 gave 89 ms, but made the leader's pause on noisy VMs miss on a second seed of eight. [A stricter rule](data/fan-out-narrowed-sooner.patch) gained nothing.
Neither was kept. **So that limit is now missed** ([B435](bugs/b435-nearly-wide-enough.md)). A new case, spread and cut to 170 Mbit/s, took 80 ms, and was not kept.
Three other scenarios no longer filled any link, so they too are played both ways.

[B86](bugs/b86-chosen-seeds.md)'s pause now passes on its eight seeds. One still missed by 4 ms until the scenarios scaled the size of a copied batch, as they do every limit in bytes.
`TestNoisyVMs` has its scoring from before [B431](bugs/b431-noisy-vms.md) again.

## On separate machines

[machines-with-spreading.md](machines-with-spreading.md) has five runs. There was one more, the first, at `66d02c1`: all writes, spread, with `--link-mbit 1900`. **It failed.** Loading the keys left a follower copying
for 52 s, p99 was 60 ms and then unbounded before any fault, 2,372,671 commands failed, and no fault recovered. No answer was wrong.

With Steadyhand stopped, plain TCP carried 19 to 208 MB/s on ten of those machines' links, and under 60 on three of the four into two of the machines. A follower needs 67. In the run, the hosts took about three cores
from two others, and an echo spent 31% of its time in round trips over 15 ms. **From then on we started seven replicas' machines and kept the five with the best links.** That makes the test easier, so this run stands as a miss.

The spread run of all writes was made twice, because the hosts had been far busier in the first than in the run without spreading that it was to be compared with. Both are reported.

`fleet` had 50 client machines of two cores and 16 relays, chosen beforehand, where the [earlier misses](machines.md) had one core and eight. They stand, for those sizes.

## Catching up

Earlier logs showed copies as slow as 22 MB/s, and a starved replica needing 2 to 28 s after its fault. There were three causes. The first and last are reproduced in the simulator, with 30 MB:

| Cause | Change | Before | After |
|---|---|--:|--:|
| A donor slowed to a quarter if its loop had paused once in the last second, as a shared machine's always has | It goes by how late its probes are now | 4.7 s | 1.4 s |
| ...or if it was in another zone | ...less each link's best | 3.6 s | 1.4 s |
| Its credit stopped at one piece, so large entries, as in a bulk load, paid for a fraction of themselves | It may save eight | found by reading | |
| A receiver kept any donor in good standing. In the failed run, one took in 10 MB/s for seconds on end, and 80 at other times, which we put down to its donors | It times its donor, and tries others if that one is short of the pace | 7.4 s | 1.8 s |

**Wrong guess.** We expected the pace to be all of it. The failed run had that fix, and still copied at 40 MB/s.

On the chosen machines a starved replica then had its state 2 to 5 s after the fault, and 9 and 10 s after it on busy hosts. None of five unpaced loads left a follower copying. But those were
better machines than some earlier ones, and the old code was not run on them, so how much is due to these changes is not known. A bulk load still goes at a quorum's pace, and can leave a slower follower behind.
