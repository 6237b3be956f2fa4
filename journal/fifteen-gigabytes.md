# Fifteen gigabytes

**Three replicas have held 15 GB in 12 million keys at 60,000 mixed commands a second, through a backup, a restart and a rebuild.** No command failed, and no answer was wrong.
No step grew as fast as the state. The restart missed its target of 30 s, and p99 passed 25 ms during two steps. [restart-time](restart-time.md) has the problem as it was.

## The runs

`lab run large-state` on a quiet 32-core machine with 128 GB, **once each**. The host kept its processors waiting for 44, 48 and 21 s in all.

| | 1.5 GB, `8f1d38b1` | 1.5 GB, `f7ea0b2f` | 15 GB, `f7ea0b2f` | Growth |
|---|--:|--:|--:|--:|
| Healthy p99, ms | 21.2 | 11.0 | 22.8 | 2.1 |
| Settled p99 in the backup; restart; rebuild | 27.5; 19.6; 14.4 | 11.8; 20.3; 16.3 | 31.0; 27.2; 16.5 | |
| Memory once stored, MiB | 2,279 | 2,077 | 17,122 (1.20 times) | 8.2 |
| Most memory; most disk, MiB | 4,240; 5,475 | 4,332; 6,099 | 18,511; 23,065 | |
| Restart, s | 23.5 | 10.9 | 33.8 | 3.1 |
| Rebuild, s | 23.9 | 12.2 | 42.7 | 3.5 |
| Save, s (GB) | 21.7 (2.7) | 10.6 (2.4) | 63.1 (16) | 6.0 |
| Restore, s | 5.0 | 4.0 | 28.3 | 7.1 |

The two sizes are not quite alike. With 79 GB of disk, the large one needed `--history-bytes 1GiB`, where the default would have kept about 7 GB of its 210 s.
Two of its replicas shared one real disk, by links from the lab's folders; the third, which was the one restarted, and the backup were in memory. The small one had the default history, and all its disks in memory.
Of the large restart, 25.2 s went on the folder and the rest on catching up. Its worst second had a p99 of 328 ms, in the ten around the kill, and the wipe took 2.6 s to recover from. Neither was traced.

`small-machines` passed there too: 345 MiB of memory and 721 of disk at most, and no failure. On a busy machine, 6 GB at 30,000 a second restarted in 8.3 s, was rebuilt in 26, saved in 22 and restored in 12.

## What each change gained

| Change | By itself |
|---|---|
| [Donors read their log from disk](bugs/b158-endless-copy-with-leases.md#the-log-on-disk) | From loaded to serving: 0.9 s at 6 GB, with no copy. Before, on an overloaded machine at 1.5 GB and twice the rate, a checkpoint and a copy took 10 s. That is no clean comparison. |
| Keys are sorted once, on all cores | `BenchmarkLoad`, in turn on a busy machine with eight threads: 1.98, 1.97, 1.71 s before; 1.58, 1.39, 1.29 after. Inserting keys that came in random order had been 60% of the building goroutine. The lab's come in order, which had hidden that. |
| Chunks are parsed on spare cores, and eight prepare memory | 1.50, 1.16, 1.49 s: within the noise. Reading and building now each take about 0.6 s of one core for a GB. |
| [Several chunks of a backup in a step](bugs/b553-bursts-outrun-backup.md) | In the simulator, a backup ends where it did not. |
| Pacing by the delay that a copy adds | Rebuilding 1.25 GB at 30,000 a second, once each: 16.3 s with the first version below, and 9.0 s with the second. |
| A bulk load counts once in the size of a base | A copy of 2.3 GB was announced as 4.2; later, one of 7.6 as 8.5. The disk's room is planned by the same figure. |

**Pacing.** A copy was cut whenever writes queued for 3 ms, though they did so without it, and more so with a replica missing. A checkpoint then halved what was left.
The first version allowed the greater of 3 ms and twice the usual delay. Noise still reset its climb every few reviews. The second excuses twice the usual delay, up to 9 ms, does not share what is spare, and climbs in 6 s and not 15.

**Wrong guess:** that a rebuild was held to 120 MB/s by its window of two pieces. The donor's figures showed a run of chunks taking 0.4 ms, and its budget always spent.

**Not built:** copying exports off the state loop. At 180,000 writes a second export is 10 to 13% of that loop, and mostly cache misses on headers, which would stay.

## A long history and a smaller budget

A start replayed 600 MB of history into 648 MiB, under a budget of 416. Only the log may trim, so the start now makes the oldest values [hollow](lean-checkpoints.md), and takes 213 MiB.
If a replayed transaction reads one, the folder is read again in full. `steadyhand.TestAStartKeepsALongHistoryWithinASmallerBudget` failed before.
The first version let those hollow records reach checkpoints and peers, which was B730.

Mapping the excess to a file would have changed no record. It was not built, because the state loop could then wait for its disk.

## Five replicas on separate machines

**The question.** With a large state, does a wiped replica rebuild while another is slow, and do clients notice? The three that are left then carry the load and the copy, with no slack.
One machine cannot say: five replicas and their load need more than its cores and disk, and its copy never crosses a link.

**The smallest cluster that answers it** has five replicas with 32 GB of memory, and so 8 cores, and [three generators of 8](machines-in-zones.md). A machine has about 24 GB of free disk, so the most that fits is 7.5 GB, in 6 million keys.

One run of 300 s at `69d81463`, with `lab load` and `lab check`: 1,000 clients, 60,000 mixed commands a second, the default history, and a raised quota ([raw](data/large-on-machines.txt)).
A TCP echo took 2 to 3 ms, and hosts took at most 0.1 cores from a replica on average. **None of 18 million commands failed, no answer was wrong, and no lease was lost. p99 missed 25 ms.**

| Seconds | Faults | Serving again after | The median second's p50, p99, ms | The worst second's p99 |
|---|---|--:|--:|--:|
| 1 to 31 | none | | 12, 26 | 60 |
| 32 to 148 | The leader's disk does 10 operations a second, and a follower is wiped. | 104 s, for 10.8 GB with history | 23, 58 | 149 |
| 157 to 252 | The next leader loses 10% of the packets that it sends, and another is wiped. | 103 s, for 12.5 GB | 18, 50 | 200 |
| 264 to 300 | The third leader is killed and started again. | 30 s, of which 24 to read 14 GB | 16, 50 | 217 |

A replica took at most 13.5 GiB of memory, and ended with 13 to 16 GiB on disk.

Two things looked wrong in the logs, and are left. The verdict on a replica that is copying alternates between `behind` and `network`, with a warning each time.
And when a third replica paused, the one that was copying twice lost its verdict for 150 ms, since only a minority can have one, and one that is behind is pardoned first.

## Left

- The restart at 15 GB has not been profiled. Nor has one from a cold disk, which at 250 MB/s must take over a minute.
- 15 GB with the default history, or with five replicas, needs larger disks than we had.
- A restore loads everything and then writes it, at 1.8 s a GB. The two could overlap.
