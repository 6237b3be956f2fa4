# Where a restart's time goes, and a backup's

## Problem

In `lab run large-state` a restarted replica served after 8.8 s at 1.5 GB and 37 s at 6 GB, against a target of 2 s for each GB.
A base of 1.5 GB alone loads in 2.3 s. A backup took 11 s and 72 s, and so grew faster than the state. Neither was solved here; [fifteen-gigabytes](fifteen-gigabytes.md) goes on from this.

## Method

Three replicas held 1.2 million keys of 1,250 bytes, with timers in the loader and the budget, and a profile of the loading.
The 32-core machine had a load average of 70 to 170, so the shares mean more than the times. Nothing was run at 6 GB.
Run A offered 60,000 commands a second on a real disk, which overloaded that machine: a third of them failed.
The others offered 15,000 with the disks in memory, and none failed. No run had a wrong answer.

## A restart

| Seconds (MiB) | A: down 0.1 s | B: down 0.1 s | C: down 20 s |
|---|--:|--:|--:|
| Loading checkpoints | none | 1.6 (1,505) | 1.2 (416) |
| Replaying the log | 10.9 (2,238) | 1.6 (210) | 3.6 (1,116) |
| Writing its own checkpoint, before a copy | 4.8 (2,114) | none | 1.7 (1,111) |
| Copying state from a peer | 6.9 (290) | none | 4.3 (188) |
| Fetching log, and being confirmed | 0.5 | 0.4 | 0.04 |
| Until it served | 24.0 | 3.9 | 10.9 |

1. **Log costs up to seven times what a checkpoint does.** A checkpoint took 1 to 2.7 s for each GB, the log of the bulk load 3 s, and that of mixed commands 7 s.
   One goroutine applies it, and its profile is flat: in A, 14% parsing requests, 13% adding records, 11% finding keys, 9% the session cache and 9% decoding entries.
2. **The log is long, because checkpoints lag.** In A the replica had finished none 69 s after the load began. Under 160 MB/s of puts a checkpoint ran as slowly as 14 MB/s,
   though the budget means it to earn 240. `Budget.Wrote` keeps only one payment or one piece, which may be the cause; that was not tested.
   Even a timely checkpoint is due only after log of up to half the state's size, or 1 GiB, and [lean ones](lean-checkpoints.md) keep the log for as long as the history.
3. **A slow start becomes a copy.** Peers keep 128 MiB of log in memory. At 15,000 commands a second 7.7 MB/s were written, so at 60,000 that lasts about 4.4 s.
   A replica that is away for longer must copy state, and if a checkpoint is due it first writes out all that it has just replayed.

The wrong guesses were reading, page faults and the index. In B, reading took 0.7 s of CPU and the store's faults 1.2 s, both beside the goroutine that builds the state.
Adding to both indexes took 0.6 s of that goroutine.

## Options

| Option | Gain by itself | Outcome |
|---|---|---|
| Decode entries on the reading goroutine | It takes 9% (A) to 21% (B) off the applying one. Replaying B's log, alternately: 2.07, 2.40, 1.77, 2.08, 1.70, 1.84 s before; 1.71, 1.88, 2.58, 1.61, 1.38, 1.86 s after. That is within the noise. | Kept. The state's hash is the same. |
| Keep log for a minute for a silent peer, up to an eighth of the memory budget | From loaded to serving, as in C, alternately: 6.0, 3.6, 3.0 s before; 2.0, 2.0, 1.6 s after, with no copy. In all, 10.9, 7.0, 5.8 s against 5.3, 7.1, 5.7 s, since the folders differed. | [A patch](data/restart-long-tail.patch). Any dead or lagging peer would make the others' heaps grow, and neither small budgets nor the simulator were tried. |
| Make a checkpoint due by the log's time to replay, and have it keep up with a bulk load | Not built. | Next. It trades against the disk's share. |
| Serve old entries from the log on disk | Not built. | It would end the copy without the patch's memory. |

## A backup

In B its speed was the budget's, and not the export's: 105 MB/s times the level, divided among the jobs, plus 1.5 times the writes.
With level 1 and 7.7 MB/s of writes that gives 116 MB/s, and 108 to 117 were measured. A checkpoint then cut it from 148 to 100.
The level rises to 4 while clients wait under 3 ms, and falls to 0.25 as their wait reaches 12 ms. A backup also holds the history, with what is written meanwhile.

So the same 1.5 GB took 14.2 s in B (a file of 1.7 GB), and 34.4 s in the overloaded A (2.2 GB).
The run at 6 GB had a healthy p99 of 24 ms, against 8.5 at 1.5 GB, so a lower level is the likely cause of its 72 s. That is an inference.
The pacing is unchanged, since a faster backup would be paid for by clients that are already delayed.

## B610: a skipped step passed

The run at 6 GB skipped its wipe, and the lab counted no skip as a failure. A run now fails if a fault of its scenario is skipped because earlier ones still hold the replicas.
Two kinds of skip still pass: a fault that the machine cannot inject, as the manual has always allowed, and any in a random schedule, which crowds its faults on purpose.
`lab.TestARunFailsIfOneOfItsStepsFindsNoFreeReplica` failed before the change.

## What a start does

A start reads on one core, parses on several, builds the state on another, and prepares memory on up to eight. It sorts the chain's keys once, on all cores, and then replays the log.
If that takes over two seconds, the log and `steadyhand status` say how far it has got. A chain can be twice as large as its base. [performance.md](../docs/performance.md#small-and-large-states) has times.
