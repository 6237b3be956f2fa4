# Reading clients once for each batch, and what bounds the write path

**Every aim was missed.** Reading clients once for each batch saves 6% of the processor time at 60,000 writes a second, which about pays for what was added since `dd9a6d4a`.
Replaying a bulk load takes 30% less time. No other trial gave a gain that we could keep, and the flood of gets is still 13% behind.

## Results

`dd9a6d4a` and `39937131` ran in turn, three times, with a new cluster for each run. The host took 4, 19 and 47 s from the three rounds of floods, which lasted 105 s each. Ratios are of medians.

| | `dd9a6d4a` | `39937131` | Ratio | Aim |
|---|---|---|--:|--:|
| Thousands of writes a second, 24 connections | 345; 349; 340 | 402; 415; 400 | 1.17 | 1.5 |
| The same, 1,000 connections | 300; 269; 278 | 318; 322; 326 | 1.16 | 1.35 |
| Median at 60,000 a second, three replicas, ms | 5.54; 5.24; 5.16 | 5.27; 5.69; 5.43 | 1.04 | 0.8 |
| Their p99, ms | 9.0; 8.8; 9.0 | 8.8; 10.2; 10.0 | 1.11 | |
| Their cores, each | 1.53; 1.50; 1.43 | 1.46; 1.55; 1.48 | 0.99 | 0.85 |
| Thousands of linearizable gets a second, 1,000 connections | 1,782; 1,734; 1,583 | 1,583; 1,511; 1,463 | 0.87 | 1 |

The first version, `492c113d`, answered 281, 270 and 280 thousand writes a second from 24 connections, in shorter floods. That makes today's ratio 1.44.

**The loss in gets is real, but it is not a quarter.** Before this work, three pairs lost 6, 6 and 13%. Afterwards they lost 11, 13 and 8%.
A get takes about 0.9 µs more on 9.7, which is what [the checks of frames and records](cost-of-right-answers.md) were found to cost.

**250,000 checked writes a second,** from 300 clients, ran twice. On a calm host none failed, the median was 15 ms and p99 31, where the aim was 25. The replicas used 2.9 cores each, and the clients 7.8.
In the other run the host took 1.9 cores, **2.3 million commands of 10 million failed,** and the leader changed once. No answer was wrong in either.

Through etcd's client, three replicas of two cores each ran in turn with etcd 3.7.4. The restarts ran side by side, a second after a million keys of 1 KB had been stored.

| Each second | `39937131` | etcd | Ratio |
|---|---|---|--:|
| Puts, 64 callers | 16,310; 15,399; 14,757 | 8,333; 8,550; 7,768 | **1.85** |
| Gets, 64 callers | 54,332; 51,892; 50,605 | 28,921; 24,455; 23,924 | 2.1 |
| Puts of 100 KB | 3,354; 3,564; 3,338 | 1,679; 1,626; 1,440 | 2.1 |
| Gets of 100 KB | 17,400; 18,002; 18,007 | 12,696; 12,011; 10,690 | **1.5** |
| Hand-offs of a lock, 64 contenders | 251; 241; 238 | 186; 169; 172 | **1.4** |
| One caller's puts, at a follower | 402; 408; 379 | 425; 404; 413 | **1.0** |
| One caller's gets, at a follower | 1,429; 1,472; 1,358 | 1,210; 1,045; 1,100 | **1.3** |
| Restart with 1 GB, seconds | 1.80; 1.60; 1.74 | 3.28; 3.33; 3.17 | **1.9** |

Nothing here changed the path of large puts, whose ratio rose because etcd was slower than [before](width.md#rates-through-etcds-client).

## Method

Whole runs in turn [cannot resolve a few percent](cost-of-right-answers.md#leads) on these machines. So one build had a switch for each variant, and every replica changed variant by the time of day, in slots of 0.4 s, or 0.8 s in a flood.
The generator sorted its answers and the replicas' processor time by the same slots, and left out the first fifth of each slot's answers. A figure is the mean of the middle half of 5 to 11 slots.
Within one cluster, 3% then shows at a fixed rate, and about 7% in a flood. No answer was checked.

Puts were of 1 KB, on 300,000 keys drawn by Zipf's law. Disks were in memory, with a sync of 1 ms. Three replicas had three cores each, and five had four.
The *quiet* machine waited under 1 s for its host in each series, and the *busy* one 5 to 44 s. The switches are in [two](data/gathered-input-first-switches.patch) [patches](data/gathered-input-second-switches.patch), against `7a51bb65` and about `e9a5b5c1`. Several are unsafe.

## Where the time goes

These are microseconds of processor time for each of the cluster's writes, before the changes, on the quiet machine. Profiling adds up to a third where threads switch often.

| Part, leader / follower | 60,000 a second, three replicas, 1,000 connections | 440,000 a second, five replicas, 24 connections |
|---|--:|--:|
| Clients' sockets | 7.7 / 7.5 | 0.4 / 0.9 |
| Consensus loop | 6.0 / 4.7 | 1.8 / 1.4 |
| Go's scheduler, with the kernel's sleeping and waking | 5.4 / 5.2 | 0.5 / 0.5 |
| Peers' sockets, beside what the loop writes itself | 2.6 / 2.9 | 1.0 / 1.2 |
| State loop | 2.2 / 2.0 | 2.1 / 1.9 |
| Log and checkpoint files | 1.5 / 1.3 | 1.2 / 1.1 |
| Collector and fresh memory | 0.5 / 0.3 | 0.3 / 0.3 |
| **All** | **26.0 / 23.9** | **7.3 / 7.3** |

**At 60,000 a second the replicas pay for packets and wake-ups.** Each switched threads 16,600 times a second, and its threads together waited 0.7 s of every second for a core, though half of the cores were idle.
A server that only replicates, syncs and answers took 1.26 cores on average, and had a median of 3.5 ms. Steadyhand took 1.55 cores and 5.1 ms.

A write's time inside a follower, on the busy machine and after the change, had these means. The median at the client was 6.7 ms, and p99 12.9.

| Socket and frontend | To the leader, its next entry, and back | Syncs: an earlier one and its own | Quorum | Apply | Answer |
|--:|--:|--:|--:|--:|--:|
| 0.4 ms, and up to 0.8 unread | 2.1 | 1.9 | 0.5 | 0.6 | 0.5 |

**At the ceiling both of the leader's loops are saturated.** Its state loop ran for 0.91 of each second, and its consensus loop for 0.79, and both also wait for a core.
The replicas stop at about three cores of four because the other threads only feed those two, and because this kernel leaves threads waiting beside idle cores: 1.2 s in every second.
So a gain needs both loops to be faster. Making one faster shows nothing, which may explain the [earlier trials](write-path.md#what-was-not-kept).

## What was kept

**The pollers rest.** Each client's packet woke the poller, though its call could only wait for the next batch. Now, while four calls or more come in 0.8 ms with a write among them, no packet wakes a poller.
A kernel timer does, every 0.8 ms, and what the pollers then read is forwarded at once. A serializable read stops that for 100 ms, since it waits for no batch.
A hedge, a ping or a watch's request can wait 0.8 ms longer at a busy replica, and the `socket` stage does not show that wait.

| Without, and then with | Cores | Median, ms | p99, ms | Switches a second |
|---|--:|--:|--:|--:|
| Three replicas, quiet; a trial that rested 0.8 ms after each round | 1.58, 1.38 | 5.59, 5.52 | 9.3, 8.6 | 16,600, 12,000 |
| Five, quiet; the same trial | 1.66, 1.49 | 5.32, 5.29 | 7.9, 7.4 | 19,000, 15,000 |
| Three, busy; as kept | 1.80, 1.73 | 7.60, 7.31 | 14.0, 12.4 | 13,700, 11,200 |
| Five, busy, half gets; as kept | 2.18, 2.11 | 5.08, 5.10 | 9.0, 9.2 | 19,300, 17,300 |
| **Three, quiet; as kept** | 1.53, 1.44 | 5.16, 5.14 | 8.2, 7.9 | 17,400, 13,500 |

With 64 callers that each wait for their answers, puts changed by -6 to +7% in six pairs. Resting under gets alone cost those 1 to 6%, so it needs a write.

**For a time, calls were prefetched wherever a loop takes them from a queue.** In a flood of gets, about a third of the consensus loop was waiting for one cache miss after another.
**That gains only where memory is contended.** The table has thousands of calls a second from 1,000 connections, and microseconds for each at the replica that took it.

| | Without | With |
|---|--:|--:|
| Gets, three replicas on a machine with much other work | 630; 11.4 µs | 673; 10.3 µs |
| The same, for the flusher's prefetch of values alone, three ahead (two were kept) | 660; 11.0 µs | 690; 10.4 µs |
| Puts there, for the prefetch of queues alone | 129 | 154 |
| Gets, five replicas on a machine of their own, whose host was busy in that round | 1,528; 10.3 µs | 1,471; 10.4 µs |
| Puts, five replicas on that machine with a calm host, for the prefetch of queues alone | 348 | 338 |

So the commit's claim of a tenth holds only for the first machine. The last two rows are within the noise, and on the wrong side of it. **These prefetches were later deleted,** on those two rows alone: no further series was run. They are in `77c98028`.

**A transaction's operations are prefetched.** Only its first key was. In `BenchmarkBulkLoad`, which is what a restart does after a load, a put took 1,452, 1,792 and 1,639 ns.
Asking for keys and values made that 1,419, 1,472 and 1,299. Also asking for the next operations while parsing made it 1,115, 1,114 and 1,349.

**The netlink socket stays open.** It was opened for each look at the device's counter, and those looks were 1.2% of a replica's profile. Its gain is too small to time.

## What lost

Each row is against the slots beside it, at 60,000 a second.

| Variant | Cores | Median | Why it was not kept |
|---|--:|--:|---|
| Syncs overlap, with an entry every 0.8 ms | 0 to +6% | 0 to -2% | We expected a millisecond. It was tried only on the busy machine. |
| An entry does not wait for the last sync | +20% | +1% | It waits at every disk instead. |
| Pollers read just in time for the leader's next entry | -5 to -8% | +5 to +14% | Larger batches take longer at every stage, and a batch that is late waits a whole sync. |
| One entry for each commit, with batches beside the acknowledgements | -12% | +36% | |
| Pollers rest for 1.2 ms | -3% | +4 to +7% | |
| Near followers count the quorum themselves | +3 to +4% | -1 to +2% | |
| The state loop, the log's writer and the flusher wait on a futex of their own, outside Go's scheduler | 0 to +2% | -1 to +3% | It saved no switches: waking the consensus loop still goes through the scheduler. |
| The loop writes up to 64 or 128 KB to a peer itself | -1 to +1% | -1 to +2% | |
| No copies of batches to followers | -2 to -4% among three; **-12% among five** | +1 to +2% | [A link of 1 Gbit/s needs them](fan-out.md). `--link-mbit` gives this gain on a wider one. |
| No spare processors | -1 to -7% | -1 to +13% | p99 rose by up to 17%. |
| Time slices of 0.1 ms | +1% | -1 to +1% | It cost the ceiling 7%. |
| Timer slack of 1 µs | 0 to +3% | -1 to -4% | The gain is small, and a Go program cannot simply set it on all its threads. |
| `SCHED_BATCH` | -2 to -3% | -4 to -5% | It also raised the ceiling by 11%. But a woken thread would then wait behind any other busy program, which is one of the faults that we must bear. |

At the ceiling:

| Variant | Writes a second | Why it was not kept |
|---|--:|---|
| Admission's window is at least 4 MB | -3% from 24 connections; +7 to +11% from 1,000 | Five such windows take 160 ms to cross a link of 1 Gbit/s, ahead of heartbeats and renewals. |
| The pipeline is never drained to measure it | +11% from 24, and 0 from 1,000, both on the busy machine | The window would never learn a longer round trip. |
| Entries of 256 KB, and not 1 MB | -14 to -19% | |
| Entries of 3 MB | +4%, within the noise | They lengthen the leader's steps. |
| The loop does not look up which commands it awaits | -2% | This was the cheapest piece of "nothing for each command on the consensus loop". |
| [One call maps a large value's fresh memory](data/large-slots-populated.patch) | no change in a benchmark | The cost is clearing the pages, and not the faults. |

## The redesign was not built

The plan was one thread for each shard that reads, admits, encodes and answers. The profiles put a bound on it.
At 60,000 a second, admitting, batching and answering are 1.2 to 1.6 µs of 24 to 26, and would only move to another thread. The pollers' rest already saves the wake-ups that it would.
At the ceiling those three are 0.4 µs of the leader's loop, and the state loop would stay as full as it is.

## What stands in the way

- **The ceiling:** the state loop takes 2 µs for each write, which allows 500,000 a second. Its profile is flat: no function has a tenth of it, and the benchmark's 1.1 µs doubles beside the other threads.
  Applying on two threads would need the store to be split by key, with revisions given out in order. The leader's 7.3 µs in all allow only 550,000 on four cores, so that alone would gain a tenth.
- **Processor time:** a call that has a packet to itself costs 12 µs to answer and 4 to read in the kernel, whatever the server does. Over these virtual links that includes the client's half.
  Among five replicas a follower also sent its peers about 12,000 packets a second, at 30,000 mixed commands. By our estimate half were TCP's bare acknowledgements, and a third copies of batches. Sending and receiving was a quarter of its profile.
- **The median:** by our count a write passes through about twenty threads' wake-ups, and waits three times for a turn: for a batch, an entry and a sync. Every way to wait less made more messages, and those cost as much time as was saved.
- **Bytes written:** on ext4 over a loop device, with 100,000 keys drawn evenly, each replica wrote 4.6 KB for a put of 1 KB at 1,000 a second, and 2.4 at 8,000. etcd wrote 5.8, and 2.8 at the 5,400 a second that it reached. Each is one run of 30 s.
  A value is written once to the log and once to a checkpoint, and each sync writes whole blocks. So 2 KB is the floor of this design, and half of etcd's figure would need checkpoints so rare that restarts were long.
- **Restarts:** half of the processor time of a restart with 1 GB was the kernel supplying the store's memory, on a busy host.
- **Locks:** etcd's mutex needs a write and two reads in turn, [which allows 1.65 times etcd's rate](width.md#rates-through-etcds-client).
