# Followers feed the standbys

**Problem.** Four learners that the leader fed raised its traffic from 114 to 199 MB/s, and p99 from 13.5 to 34.9 ms ([relays.md](relays.md)). A standby should cost the leader nothing, and still answer about as soon as a follower.

**Design.** A standby is a laggard that never catches up. The leader sends it no entries, and it fetches them by the code of any catch-up, with [the same rules](donor-race.md) for a useless donor. Four things are added.

1. **The stream follows the log.** It does not end at the donor's last entry, and each later one goes out in the step that sees it applied. Those pieces wait for no background budget, since they are only as many as the writes. A stream that runs out of credit goes on as a catch-up.
2. **A late feeder is left.** If another follower reports an entry, and the feeder has not brought it 10 ms and a round trip later, that follower takes over. This needs no verdict, so it covers a fault on one link too.
3. **Standbys get copies of batches,** as followers do, and the feeder leaves those out. A missing copy is not awaited: the piece is asked for again, whole.
4. **The leader hears little of a standby:** an answer to a heartbeat in 10 ms, an acknowledgement in 80 ms, its reports, and its clients' calls.

A promotion is the end of a catch-up, since the leader stops treating the standby as a laggard once a swap is logged. A demotion is the start of one. Neither has code of its own.

An archiver can use the donor's side as it is: it sends a `Fetch` with `follow`, and grants credit. While its reports ask for no copies, it gets whole entries.

## What was tried

Simulated: five voters in noisy zones with links of 1 Gbit/s, and 60,000 writes of 1 kB a second from clients that use the standbys too. Each row is one run of 4 s, with the link's owner in place, and such runs vary much.

| Two standbys | p99, ms | The leader's MB/s and cores | The busiest follower's MB/s |
|---|--:|--:|--:|
| None | 22.8 | 53, 1.48 | 69 |
| Fed by the leader | 21.8 | 65, 1.66 | 75 |
| Fed whole entries by followers | 22.0 | 60, 1.58 | **119** |
| The same, with copies left out | 24.5 | 47, 1.54 | 75 |

| Four standbys | p99, ms | The leader's MB/s and cores | The busiest follower's MB/s |
|---|--:|--:|--:|
| Fed by the leader | 24.3 | 79, 1.85 | 69 |
| Fed whole entries by followers | 50.5 | 121, 1.65 | 122 |
| The same, with copies left out | 36.5 | 45, 1.58 | 91 |

**The wrong guess** was that whole entries from a follower cost little. The leader had long stopped sending most bytes, since frontends [spread them](fan-out.md), so one feeder sent more than the leader ever had, and filled its link.
With a second seed the last rows were 32.9 and 50.2 ms, and the links of the last were full. A feeder then sent whole every batch from which the leader had removed a hedge. It now learns those from the leader's gaps. With that, and other changes to links and disks, the two seeds gave 28.3 and 29.2 ms with two standbys, 31.2 and 62.0 with four, and 22.2 and 22.8 with none. So it gained nothing that these runs show, and four standbys can still fill such links.

A window of 8 MB for a level stream halved how often it ran out of credit, and p99 was no better. It was not kept.

**So it is a trade.** The leader is spared, and nothing that a standby does can reach it. But the standbys' own clients wait one hop longer, and feel their feeder's pauses. At that load, feeding by the leader had the better p99.

## Why standbys raise p99 on busy links

The same load again, with four seeds of 5 s for each row.

| Links | Two standbys | p99, ms | The voters send in all, MB/s |
|---|---|--:|--:|
| 10 Gbit/s | none | 17.7 to 20.0 | 287 to 294 |
| 10 Gbit/s | fed by followers | 18.9 to 22.0 | 320 to 334 |
| 1 Gbit/s | none | 20.8 to 23.9 | 291 to 292 |
| 1 Gbit/s | fed by followers | 25.1 to 30.0 | 329 to 344 |
| 1 Gbit/s | the same, and no client uses them | 25.9 to 30.4 | 407 to 451 |
| 1 Gbit/s | the leader also sends them copies of its own batches | 25.4 to 30.7 | 328 to 422 |

**The extra hop costs 1 to 3 ms, and the rest is queues on the voters' links.** Every standby must receive every byte, and only the bytes of its own clients do not come from a voter.
A feeder also sends the leader's batches, so its link is two thirds full, where the busiest was just over half. Three guesses were wrong:

- That standbys miss copies, and fall back to whole entries. That happened one to three times a run.
- That their own clients make the tail. Without those clients the voters send still more, and p99 is no better.
- That the leader could relieve the feeders. It only moved the queue to the leader ([the patch](data/leader-copies-to-standbys.patch)).

**This is not fixed.** What is left is to have the standbys pass copies on to each other, over their own idle links. The voters would then send each byte once more, however many standbys there are.
But a frozen standby would then delay the others, which it now cannot.

**At this load nothing that falls behind catches up.** A standby that was paused once for 300 ms was still falling further behind at the end of each of five runs, and so was a follower in one run of two, with no standbys. In the other it stayed 1.4 s behind.
A laggard gets no copies, so one donor must send all 60 MB/s beside its own 55. With 10 Gbit/s the standby was level within a second.

## Faults

In `sim/feeds_test.go`, p99 at a standby is within 1 ms of a follower's. When its feeder freezes, dies, falls silent, or has a slow, narrow or cut link, the worst call takes 15 to 22 ms.

## Real processes

Five voters and two standbys had one core each, on a host that was busy with other work. Steadyhand's client knew only the voters' addresses. Runs of 4 s alternated with the standbys running and stopped. This was before copies were left out.

| Linearizable reads a second | Without | With | Gain |
|---|---|---|---|
| Ranges that scan about 550 keys | 75,400, 72,700, 70,100 | 97,900, 91,500, 89,700 | 26 to 30% |
| Single keys | 280,000, 250,000, 243,000 | 269,000, 252,000, 254,000 | none |

With single keys the followers' cores were a quarter idle, so the limit was the leader's one core, or the generator. With a third as many callers, one pair of runs gave 178,000 and 214,000.
That is looked into [below](#why-single-key-reads-gain-nothing).
A follower's median was 2.6 ms for a read and 2.9 for a write. The standbys' were 2.6 and 3.0, and 3.5 and 4.1. Freezing one left the leader's clients as they were.

## Why single-key reads gain nothing

[This program](data/standby-reads.go.txt) ran on an otherwise idle machine, with one core for each replica and 24 for 24 clients. Each caller waits for its answer. Each figure is 3 s, first without two standbys and then with them.

| Callers | Thousand reads a second, without | With | The leader's core | The other voters' | The standbys' |
|---|---|---|--:|--:|--:|
| 768 | 162, 292, 269 | 255, 239, 243 | 0.91 to 1.00 | 0.46 to 0.80 | 0.53 to 0.60 |
| 3,072 | 309, 498, 504 | 469, 540, 530 | 0.98 to 1.00 | 0.68 to 0.81 | 0.73 to 0.81 |
| 12,288 | 360, 845, 745 | 628, 718, 625 | 0.98 to 0.99 | 0.74 to 0.87 | 0.30 to 0.88 |

The first run of each row was far slower without standbys than the other two, for no known reason, so its gain is not to be believed. The others range from a loss of 18% to a gain of 9%. **The target of a quarter is missed.**

**The leader's core is full in every run, and no other is.** Nor is the generator, which used at most 15 cores. It seems that every round of reads then waits for the leader's loop, so its own clients are no slower than the rest,
and routing has no reason to give it less than an equal share. Standbys bring it two more peers whose rounds it must answer. Ranges probably gain because their cost is in the scan, and the rounds are few.

The next thing to try is for clients to give the leader a smaller share of their reads. That has not been built.
