# One owner for the disk

**All work on a replica's disk now asks one pure scheduler for bytes, and on a small disk the history gives way to the log.** This replaces the [pacer](disk-share.md), which knew only checkpoints, and the states *behind* and *urgent*, the last of which had no pacing at all.

## The problem

On five machines with disks of 8 GB and 125 MB/s, four faults of six missed their target and 60,261 commands failed. With 24 GB, or with a history of 64 MiB, none did. The replicas' logs showed five causes.

1. The history had half of what a base could hold beyond the keys, whatever the log's rate. Two bases of 3.0 GB left 1.4 GB for a log of 27 MB/s.
2. A base that would not end in time went unpaced, and the old chain was then freed at once. All five did so together, since a short disk overrode their stagger.
3. A replica that had been slow caught up beside that base, and its log could stop.
4. A donor kept a laggard's log in memory only while its disk seemed to lack room. As a base ended, the freed chain and the new base were both counted as room for a few milliseconds, and the log was dropped.
5. Nobody was told. The warning was considered only as a file began.

The simulator had never had a large state on a small disk. `scenario.TestTwoSlowOnSmallDisks` now has: 2.3 GB on 7.2 GB, a log of about 30 MB/s, and three pairs of faults.

## The design

**Space.** The leader works out what the log takes during one base and one fault of 15 s, at its rate over the last ten seconds. The history gets what is left, between an eighth and a half of what a base could hold beyond the keys.
The same figure gives the warning in `status`. Files that are no longer wanted count as room, and are freed as others need it. A donor goes by its disk's size, which does not flicker.

**Bandwidth.** A checkpoint's *floor* is the log's rate, times what the file has left, over what room the log has left. That is the even pace that ends it just in time, and it rises by itself after a stall. So no state of urgency is needed.
The floors together are held to three fifths of the disk, which is just enough for one class to go half again as fast as a log that has the rest.

The owner is on the consensus loop, and not in the writer, so the simulator runs the same code, down to which chunk is flushed.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Does the log wait for the owner? | No, it is only charged. | A rate that was learnt too low would cap the cluster's writes. Where the log alone fills the disk, only admission helps. |
| Do fetched entries wait? | No, they are log. | Their replica has no clients to protect, and until it is level the cluster has less room for a fault. |
| Does a base wait while the log stands still? | Only for a stated rate. | Held to a guess of 100 MB/s, a base of 130 MB on a quick disk would stop the log for over a second, and that [changes the leader](bugs/b1132-small-disks.md). This was worked out, and not run. |
| What is the disk's rate? | The most that it has kept up for two seconds, which a bulk load shows for nothing. It is probed only for a file that is short. | A small disk used to count as always behind, and so was probed twice a minute, at the log's expense. |
| Which rate does admission get? | Only a stated one. | Two slow spells under a steady load look like a ceiling at that load. |
| Strict turns at bases? | A base waits only while it can afford to. | On 7 GB each replica writes a base for over half of the time, so two at a time is impossible. What matters is that a base is not felt. |

## What failed

- **Reporting a sync's time less what its bytes explain.** Admission reads the same figure, to open its window when a majority's disks are slow. `TestABacklogThatDrainsFailsNothing/slow-majority` then failed 12,950 commands.
  The load's part is now a field of its own, which only the detector subtracts. It is zero unless the rate is known, because a slow sync gathers bytes, and would excuse itself.
- **A leisurely pace for every file that is in no hurry,** of 30 MB/s and 1.5 times the log. After a bulk load of 1 GB, a restarted replica had written no checkpoint in 10 s, and replayed the whole log three times. A replica that does not wait for a processor goes at 100 MB/s again.
- **Floors as a share of the stated rate itself.** On a model of 60 MB/s, they and the log came to 59, and the log waited 18 ms. They are shares of the five sixths that are handed out.

## What it gains

In the simulator, with one seed:

| `TestTwoSlowOnSmallDisks` | Base, GB | p99 of the run | Over 25 ms for | Recoveries |
|---|--:|--:|--:|---|
| `ad269896` | 2.9 to 3.0 | 1.9 s | 75.9 s of 96 | none of six |
| With the owner | 2.6 | 5.3 ms | 0 | 0 to 100 ms |

With a log of about 36 MB/s the same disks are too small. The warning came at the end of the bulk load, and writes first waited 79 s later, for up to 1.2 s at the ends of bases. No command failed.

## Five real replicas

On a quiet machine of 32 cores, with 3,000 clients, 60,000 commands a second, 2 GB, and disks of 7 GiB and 125 MB/s. Three pairs of replicas went slow for 12 s: in their syncs, and then twice by a starved processor and by 10% loss.
No answer was wrong, and no lease was lost. There are fewer than three runs of each, for want of time on that machine.

| Three zones, TLS, 1 Gbit/s | Healthy p99, ms | p99 of the run | Failed | Recoveries, ms | p99 once settled |
|---|--:|--:|--:|---|---|
| `ad269896`, on a host that was busier | 106 | 2,053 | 17 | never; 6,600; 10,050 | 2,494; 115; 77 |
| With this, and before the link had an owner | 27 | 86 | 0 | 0; 7,900; never | 22; 80; 61 |
| The same again | 29 | 71 | 0 | 0; 600; never | 22; 48; 103 |

**So no command failed, but the target of 5 s was missed in both runs.** The late spans coincided with full links, busy processors, collections and busy disks, and their causes were not separated.
Three later runs, two of them with both owners, were cut off at 215 s with no result, while the host withheld 3 to 7 cores. In the simulator, the same zones, links and disks with both owners recover within 200 ms, and each victim is level 1 to 6 s after its fault.

The bases, of 2.2 GB, took 32 to 44 s. **The first ones after the bulk load still ran together,** probably because a base is planned by the log's rate during the last file, which was the load's, so none could afford to wait.

## Bytes written, and the time of a start

Neither was improved. Three replicas on ext4 took puts of 1 KB, spread evenly over 100,000 keys, for 12 s. Each figure is one run, on a busy machine.

| Bytes to the file system for each byte put | Steadyhand | etcd 3.7.4 |
|---|--:|--:|
| 1,000 puts a second | 2.9 to 3.2 | 4.1 to 4.2 |
| 8,000, of which etcd took 6,400 | 2.1 to 2.4 | 2.6 |

- **A sync writes whole blocks.** A commit dirties one block more than its length, which at 500 syncs a second is 2 MB/s. That is nearly all of the excess in the first row. Ending each commit at a block's end would save half of it, and would double the log's size.
  Smaller writes need `O_DIRECT`, and a cloud's disk counts 4 KiB or more all the same.
- **Checkpoints hold the history.** In the second row the log is about 1.3, and increments are the rest. Half of etcd's figure would need no checkpoint at all.
  Lean files at this rate would keep five minutes of log, which is 2.4 GB to replay at each start.

The log's files were [already used again](log-format.md), each time with a new salt, so that no stale record passes for a new one. Fresh space is needed while the log grows, and on a small disk, where spare files give way to each base.

A start with 1 GB, of which 0.6 GB was log, took 2.3 to 3.1 s on three busy cores. It used 2.2 s of its own time, and 1.4 to 4.1 s of the kernel's. The goroutine that builds the state had 45% of a profile, and a quarter of that was finding the keys of transactions.
[Prefetching those](data/prefetch-transactions.patch) took the process's own time from 2.25, 2.24 and 2.26 s to 2.21, 2.19 and 2.07, and nothing measurable from the wait. It was not kept.

## The exact rules

[The manual](../docs/capacity.md#speed) has what a user sees of the owner. These are the rules behind it, at cluster version 4. [The writers' rate](write-rate.md#the-exact-rules) has since changed a checkpoint's floor, and when it is lean.

The log takes about 1.1 times the bytes written. It is written in whole blocks of 4 KiB, so a commit reads none of it from the disk, however short memory is.

Everything else asks the disk's *owner* for bytes, 256 KiB at a time, so that the log finds little in its way. Each kind of work has a floor, and the rest goes in this order.

| Work | Its floor | At most |
|---|---|---|
| The log | It never waits. | |
| Old entries for a peer | 30 MB a second; 1.5 times the log more, until the disk's rate is known or a sync takes 25 ms | |
| A checkpoint | the even pace that ends it before the log has used its room, or 6 GiB and twice the history | the greatest of twice its floor, 30 MB a second more than 1.5 times the log, and 100 MB a second unless the replica waits for a processor |
| A backup that is written to this disk | as for old entries | |
| [Reading files back](../docs/capacity.md#damaged-files) | 1 MB a second, or 1% of a slower disk | 30 MB a second |

The floors together take at most three fifths of the disk, and a checkpoint's comes first. While the log stands still, as during a copy of the state, a checkpoint has all of the disk.
Old files are freed at 100 MB a second, or as fast as new ones need their room.

**On a cloud disk, give its rate with `--disk-mb-per-second`.** The owner then shares out five sixths of that, and never tries more.
Otherwise it starts from 100 MB a second, or from five sixths of the most that it has seen the disk keep up, which it remembers in the file `disk-rates`. It goes higher only for a checkpoint that gets under 30 MB a second, or under its floor.
Either way it goes lower while the disk is late. A disk that has twice been late at one rate is kept below that, which is tried again about twice a minute while a checkpoint is short.

| The log's rate | What a checkpoint holds | What checkpoints add |
|---|---|---|
| Under 32 MiB a second | every change that is still in the history | once or twice the log |
| More, until it has halved | only the newest value of each key; the log calls it *lean* | about half the log where some keys are far busier than others; no less than above where none is |

With lean checkpoints the log is kept for as long as the history, and a restart replays it. A salvage from a damaged log may therefore have less history. A replica that has to copy state from a peer first writes that history out.
None is lean for ten minutes after a transaction has both written and read a past revision, or where the disk lacks room for that log.
