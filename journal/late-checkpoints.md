# A late checkpoint made a short fault dear

**A replica that has to copy state now first finishes a checkpoint that is due, at full speed, so it is sent only what it missed.** And a checkpoint no longer rests for time that the host stole.
In the simulator a replica that missed 3 MB was sent 44 MB, and is now sent 3.

## The problem

In [one run on separate machines](noisy-machines.md), a replica whose host took up to 3.9 cores finished no checkpoint in 160 s. After 12 s of starvation it copied 2.4 GB, for 38 s.
The next pair of faults then left no healthy quorum, and 216,199 commands failed. There were two causes.

**A copy starts from the last checkpoint, and not from the store.** What arrives is written straight to the next checkpoint file, which must follow on from the one before. With no checkpoint,
everything was fetched, though all but 12 s of it was in memory.

**Stolen time looked like a busy disk.** A flush is timed by the process, so it includes any wait for a processor, and a late one [earns a rest](busy-disk.md). We logged where checkpoints spent their time
in one more run ([raw](data/late-checkpoints.txt)). These are the same replica's:

| Cores stolen | Flushes: median; p90 | Resting, or held to one chunk at a time | Checkpoint | Log |
|--:|---|--:|--:|--:|
| under 0.5 | 2.5; 3.6 ms, for 5 MB each | 0 | 133 MB/s | 25 MB/s |
| 2.3 to 2.5 | 2.1; 5.7 ms, for mostly one chunk each | 65 to 69% | 26 to 30 MB/s | 25 MB/s |

An export [ends only by outrunning the writes](export-by-revision.md), and this one barely did. Two other replicas were starved at the time, so this one also had more clients. That run's steal did not last, so it did not itself go without a checkpoint.

## Options

| For the copy | |
|---|---|
| Copy from where the store is, and write the checkpoint afterwards | Not built. The state may not be vouched for until it is on disk, so the same export would come later, with a new state in which to crash. |
| **Finish the checkpoint first** | Chosen. The store stands still and the replica has no clients, so the export needs no pacing and is sure to end. It is one more phase of the puller. |

Only a checkpoint that is due is awaited. Otherwise most of a copy is the recent history, which has to be sent anyway. A base gives way to an increment if that would end sooner.
A disk that has failed a checkpoint, or is short of room, is not waited for.

| For the rest | |
|---|---|
| Rest only if the log's own syncs are late, or several flushes in a row | Not built. Both change what happens on a disk that really is busy, which we could not measure again. |
| Take the loop's recent delay off every flush, as is done for a verdict | Tried. That delay is about 5 ms on these machines even with no steal, so steps would grow until the log waited 8 ms behind them. |
| **Take it off only when deciding on a rest** | Chosen. Steps shrink exactly as before. |

## What each gains by itself

| Change | Test | Without it | With it |
|---|---|--:|--:|
| The checkpoint comes first | `sim.TestAShortAbsenceCostsAShortCopyHoweverLateTheCheckpoint` | 44.1 MB sent | 3.1 |
| No rest for stolen time | `node.TestACheckpointTakesWhatTheDiskCanSpare`, with 8 ms stolen from every other flush | 20 MB/s | 40 |

**The second is not well shown on real machines.** The set on which we switched it on and off by turns had almost no steal. With half of each core taken by other threads, resting fell from 7% of the time to 1%,
and the slowest two seconds rose from 18 MB/s to 38, but the median did not move. That was the rejected form, which allows more.

## What is still wrong

- Where the loop is often 5 ms late, a disk that is busy by less than that earns smaller steps but no rest. The runs on one shared disk were not repeated.
- A copy is at least the history, 256 MB, however few keys changed. Between these machines that takes 3 to 4 s, or as long as the starvation lasts.
