# Checkpoints on disk

**Problem.** Checkpoints share a disk with the log, are written while apply runs ahead of that log,
and must survive a crash at any step. The choices below were reasoned about and crash-tested on the
simulated disk. Only the use of increments [was timed](#whole-or-incremental), and later [the size of a flush](#a-megabyte-at-a-time).

- **No manifest.** Each file's trailer names the base of its chain, so one rename commits a file,
  and there is no second file to fall out of step with it.
- **Bases and increments share one series of names.** If the folder's sync fails, the file may come
  back after a crash. With one series the retry takes its name, so two files never claim one place.
- **Chunk sums are chained**, so a lost or swapped chunk shows as well as a flipped bit.
- **Chunks are imported as they are checked.** Checking first would read 2 GB twice on every start.
  Only after damage is the state reset, and the good files imported again.
- **A sync every 32 MB, and old files freed 32 MB at a time**, so that the log's sync never queues
  behind one huge flush or deletion. Files are not recycled: that would hold a second copy's space for good.
- **The checkpoint wins over the log.** Later entries are kept only if the log passes through its
  index and term. Otherwise the log restarts from it, and a higher term is adopted with no vote.
- **Any damage clears `Whole`**, even when the log still covers the bad checkpoint. Proving that
  nothing was lost would save only a short catch-up. The last bad file stays as `damaged-checkpoint`.

A missing *newest* file is noticed only if the log no longer reaches back to the one before. If it
does, nothing was lost.

## Whole or incremental

Whole checkpoints would make the chain unnecessary, and a restart would read less. Commit `ffcce74`, removed by the next, writes
a base whenever a checkpoint is due. The two ran side by side in the lab: three replicas on three cores each, 2 GB, and 60,000 Zipf-skewed
1 KB writes a second from 500 clients, for 85 s, after which two followers were restarted under load. No answer was wrong and no command failed.
Where a cell has three figures they are the three replicas', whose checkpoints are staggered.

| | Incremental | Whole |
|---|---|---|
| One checkpoint, GB | 0.51, 0.48, 0.46 | 2.52 |
| Seconds between them | 18.5, 15.7, 12.9 | 28.7, 26.0, 23.3 |
| Checkpoint bytes for each byte of value written | 0.45, 0.50, 0.58 | 1.43, 1.58, 1.76 |
| The same, with a base after every five increments (worked out: none fell in the load) | 0.68, 0.77, 0.89 | |
| p50 / p99, ms | 3.6 / 8.8 | 4.0 / 14.5 |
| Cores of the three replicas | 4.5 | 4.9 |
| Most disk that a replica used, MiB | 7,506 | 6,895 |
| A restart's loading, s | 4.2, 5.5 | 3.4, 2.7 |
| From the stop until caught up, s | 7.1, 9.1 | 6.6, 5.5 |

The log adds a little over one byte for each byte to both. The incremental restarts met the chain near its longest. With unskewed keys an increment
would be nearly as large as the log that it replaces; that was not run.

This is one round, not three.

**Choice: incremental.** It writes half as much, and has the lower p99, because a whole checkpoint keeps each replica exporting for about 40% of the time.
Whole ones restart up to 3 s sooner, but restarts are rare and the other replicas serve meanwhile. Making them rare enough to write as little would leave
gigabytes of log to replay, and lose that advantage; this was only reasoned about.

## A megabyte at a time

On a real disk, `writes` had a p99 under 3 ms between checkpoints, and 48 to 120 ms during them. We had put that down to five replicas saturating one disk. But the disk's counters showed
550 MB/s in many of the bad seconds, and the commonest figure was 48 ms, which is about what 32 MB takes it. The guess above was thirty times too large: every log sync waited behind one flush.

A fixed small step fails elsewhere. Where a sync takes 300 ms whatever its size, a checkpoint would crawl at 3 MB/s, become overdue, and stop the replica. So the writer flushes after
1 MiB, but not before half as long as the last flush took has passed. Steps then grow by themselves where syncs are dear, up to the old 32. New log segments are zeroed in steps of 2 MiB, not 8.

| `writes -disk`, five replicas on one disk, one run each | p50 | p99 | Over 25 ms |
|---|--:|--:|--:|
| 32 MiB | 2.0 ms | 85 ms | 14.5 s |
| 1 MiB and growing (`80ec9ce`) | 2.2 ms | 12.7 ms | 0.4 s |

Starting the writes early with `sync_file_range`, and direct I/O, were only thought of. Neither is portable, and both would leave the size of the queue at the disk unbounded.

### Taking turns, which lost

Three more runs, at `f67bb53`, had a p99 of **38**, 4.8 and 4.1 ms. In the first even the median was 13 ms for the ten seconds after the keys were stored, while three to five replicas were still writing the checkpoints that
the loading had made due. So we had replicas report that they were writing one, and wait while a minority were, and slowed a checkpoint when the log's syncs were late (`341e9cd`, removed again).
In the simulator a quorum was then never at it together, where it had been a third of the time. On the disk it was no better:

| `writes -disk`, p99 in ms | Limits alone | Turns |
|---|--:|--:|
| Beside a process that writes as fast as it can, in turn | 18, 86 | 22, 185 |
| Alone, not in turn | 38, 4.8, 4.1 | 111, 79, 5.5 |

We think that waiting only moved the loading's checkpoints into the run, larger, and near the size at which they stop being paced. The disk is virtual and shared, and its speed plainly varies, but we did not measure it apart.
No command failed in any of these. **So one disk under five replicas still misses 25 ms in some runs**, in the seconds after a bulk load. `rebuild -disk` at `f67bb53`, once, was clean: healthy p99 22.5, the wipe settled at 5.5, every recovery 0.

### Smaller steps, and what the disk can take

We then read the disk's counters through whole runs. Five replicas need about 330 MB/s for their logs at 60,000 writes a second, and some 190 more for checkpoints just after loading.
The disk is not one speed. It took 1,200 to 1,600 MB/s while the keys were stored, and in one run then gave **505 to 645 MB/s for 35 s**, with each write slower than the last, before going back to 1,100 under the same load.
That looks like its host's cache filling, which we cannot see. At that speed there is next to nothing to spare, however the work is arranged.

A log sync waits for whatever else is queued, so smaller steps should still help. And steps that grow with the time a flush takes also grow when the cause is a queue, which lengthens it. We tried both cures, once each, without committing them:

| Checkpoint step; zeroing step; steps grow beyond | p50 | p99 | The disk meanwhile, MB/s |
|---|--:|--:|--:|
| 1 MiB; 2 MiB; at once (as it is) | 11 ms | 125 ms | not read |
| 512 KiB; 512 KiB; 40 ms | 22 ms | 877 ms | 505 to 645 for most of it |
| 200 KiB; 256 KiB; 150 ms | 5.2 ms | 43 ms | up to 1,100 |

The disk's own state differed more than the builds did, so these rank nothing. The smallest steps had a clear cost: the checkpoints fell so far behind the loading that every replica wrote a whole 3 GB instead of a 1 GB increment.
**Nothing was changed.** What is left to try is writing fewer bytes: new log segments are zeroed before use, which doubles the log's traffic until the pool of them has grown. A fair trial needs a disk of steady speed.
Two later runs of the unchanged code were worse still: a p99 of 1,105 ms with 11,818 commands failed, and then 256,248 failed, with five changes of leader.

Zeroing, the size of a flush and the freeing of old files have all [changed since](busy-disk.md).
