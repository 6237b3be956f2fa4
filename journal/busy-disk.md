# Checkpoints on a disk that has little to spare

**Problem.** With five replicas on one real disk, `writes` [often missed 25 ms and sometimes failed commands](checkpoint-chain.md#smaller-steps-and-what-the-disk-can-take).
One more run of that code had a p99 of 1,027 ms and 9,444 failures, and this time we read the disk's counters beside the replicas' logs.

- The disk is virtual. It takes 1,000 to 1,400 MB/s for the first 20 GB or so, which storing the keys uses up. Then it often falls, for 20 to 40 s, to a speed that differs from run to run: **from 700 MB/s down to 330**.
  The five logs alone need 335.
- We had worked out a demand of 520 MB/s. It was far more, since no checkpoint ended, so no segment was recycled, so every byte of log was first written as zeros.
- Four of the five checkpoints ended only when the load did. An export [has to outrun the writes](export-by-revision.md), and five that share a slow disk all chase them for ever.
- Flushes grew with the time that the last one took. When the cause is a queue, that lengthens the queue.

## What was tried

One run for each figure, one after another, so the disk's state was seldom the same twice. The last column is the more telling one: what the clients' median was while the disk was at its slowest.
No run after the first failed a command, except as shown. Each row includes the changes above it unless it says otherwise.

| | p99, ms | The disk when slow, MB/s | Median then, ms |
|---|--:|--:|--:|
| As it was | 1,027 | 505 to 700 | 60 to 770 |
| New segments not zeroed | 103 | 370 to 620 | 15 to 50 |
| Steps of 200 KiB that double with each 512 MiB of log; the same, two replicas at a time | 185; 50 | 430 to 600; 460 to 500 | 40 to 170; 8 to 30 |
| Steps from 400 KiB, and space freed 2 MiB at a time; two at a time | 107; 262 | 455 to 510; 440 to 520 | 30 to 70; 35 to 220 |
| Instead, steps that shrink when a flush is late, until 3 GiB of log makes the file urgent | 327, and 503 at `d2d88fa` | 385 to 480; 400 to 510 | 10 to 35, then 80 to 430 once urgent |
| The same, giving way to the oldest checkpoint: always; when the disk is late | 1,322 (12,268 failed); never (80,273 failed) | 360 to 390 | 13, then hundreds once urgent |
| Urgent only at 6 GiB; giving way when late | 371 | 340 to 400 | 8 to 20, and four stalls |
| A rest of twice a late flush, giving way; of four times, not giving way | 12; 248 | 380 to 410; 355 to 410 | 7; 10 to 15, and stalls |
| Rests that double up to 250 ms, giving way | 112, 20 | 340 to 375; never slow | 8; |
| **Rests that double, not giving way** | 41, 7.1 | 405 to 450; never slow | 8; |
| The same as committed (`351b234`) | 230, 7.1 | 320 to 365; never slow | 10 to 20, and stalls |

**Choice: a checkpoint gets only what the log leaves over, and the log may grow meanwhile** (`node/flush.go`). A flush is late if it takes 3 ms more than the quickest, or twice as long. That halves the step, down to
one chunk, and after that doubles a rest between chunks. A checkpoint is the only work on the disk that can wait, and before this it never did.

- Steps that grow as the checkpoint falls behind lost, and so did becoming urgent early. Both press harder just when the disk can give no more, and on all five replicas at once.
- Giving way (`0d7268b`, removed by the next commit) should waste fewer bytes, since one export that outruns the writes beats five that do not. We could not see a gain beside resting, and it needs a field in the peers' protocol and helps only where a disk is shared.
- Freeing space in small steps came from one run, in which the worst seconds were those in which the disk discarded 448 MB. It was not tried alone.
- Zeroing does halve a sync: with five bare writers, 0.8 ms against 1.7. That is now paid only until the first segments are recycled. On a disk in memory, one run each had a p99 of 11.7 without zeroing and 14.3 with it.

**What it costs.** The log can reach 8 GiB, not 4, so a replica needs 4 GB more disk, and one that restarts after a long spell on a slow disk has more to replay. A disk that cannot carry the log and the checkpoints
for good is not cured: the clients feel it after 6 GiB, which is a minute and a half at full load. A 43 s run cannot show that.

**What it cannot do.** In the run with 230 the checkpoints had all but stopped, and the disk gave less than the logs alone need, pausing for 100 to 300 ms at a time. Every write is on five disks, and here those are one.

**Wrong guesses.** That fresh pages of the cache were the cost: direct I/O made no difference to five bare writers (p99 2.6 ms against 2.9). And that a checkpoint which is behind should try harder: every rule of that kind made things worse.

## A disk with nothing else on it

More runs of `351b234`, alternating with the baseline: p99 198 against 303, and 38.5 against never (110,117 failed). On [another machine of the same kind](baseline.md#every-workload-three-times-on-the-final-code) it had 11.0, 11.4 and 273,
against 63, 76 and 142, and the final code had 1,034, 4.8, 256. None of ours failed a command.

To learn what any design could do, we ran five bare logs there: no network, no store, and no checkpoint during the load. Each wrote 4.5 GB, as storing the keys does, and then appended and synced 66 MB a second for 43 s.
A write counted when three had synced it. **In both runs that missed 25 ms: p99 was 264 and 67 ms**, with medians of 1.3 and 1.4. We concluded that this disk cannot be relied on for five logs, which was [too sweeping](#fresh-blocks-cost-more-than-reused-ones).
The probe does not show that all of our misses were the disk's: the run with 1,034 was late in its first seconds, while a large checkpoint was still being written.

## Fresh blocks cost more than reused ones

Three more runs of the final code, alternating with the baseline, all missed: **244, 80 and 403 ms** against 216, 206 and 236. Neither failed a command. etcd, run twice, failed 1.3 million each time.
So the final code has met 25 ms on this disk in one run of six, and in these three it was no better than the baseline.

Five writers going flat out got 2,000 MB/s or more for 14 GB, and then 240 to 600 for most of the next 21. Writing the same 35 GB again, the slow part was 500 to 760. We then varied the bare logs, to bound designs before building them:

| Bare logs, 66 MB/s each | Written first, GiB each | p99 of each run, ms |
|---|--:|---|
| Five, appending for 43 s (above) | 4.2 | 264, 67 |
| The same, as if the keys were written once, with no checkpoint ever | 2.1 | 3.7, **179**, 2.5 |
| The same, on three replicas only | 2.1 | 4.9, 1.9, 1.9 |
| Five, **overwriting** what was written first, for three minutes | 2.1 | 1.8, 1.8 |
| The same | 4.3 | 8.0, 9.8 (worst half minutes 18 and 28) |

**The disk carried five logs far better when they reused their blocks.** That suggests a flaw in resting: a checkpoint that rests frees no segment, so the log goes on to fresh blocks, its dearest kind of write, and the flushes stay late.
We tried to keep the log in recycled segments, with one-line changes that were not committed. All but the first two runs came after [the machine had become slower](baseline.md#the-long-run-restarts-and-higher-loads-on-the-final-code), and the final code was not run between them.

| Checkpoint due at; urgent at; entries stop at, GiB of log | p99, ms (commands failed) |
|---|---|
| 1; 6; 8, as it is | 244; 80; 403 |
| 0.25; 1.5; 2 | **11.6**; 937 (163; the whole machine was paused for 17 s); never (99,064); never (69,724) |
| 0.25; 6; 8 | never (132,776); 66 |
| 1; 1.5; 8 | 108; 165 |

**None was kept.** A short log gave the one good run, with the disk taking 600 MB/s on average. But each increment must hold the recent history, so frequent ones are as large as the log that they replace. That moves the fresh
writes from the log to the checkpoints, and doubles the total. When the disk fell to 230 to 400 MB/s, commands failed.

**Not built.** Skipping checkpoints until the log holds garbage is the probe's second row at best, and would pass a 43 s run chiefly by putting the checkpoint after its end. Logging on only three replicas gives up the slack that the other two are for, and
helps only where a disk is shared. **Still worth trying:** recycling checkpoint files as segments are, and taking the history out of the increments. Neither spares a new cluster its first 12 GB or more of fresh blocks.
