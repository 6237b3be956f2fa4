# Catching up under churn

**An export that has missed deletions now lists the records that are left, and the importer removes the rest.** No cursor is too old, so no
catch-up, checkpoint or backup starts again for want of a deletion marker. With 20,000 creations and 20,000 deletions a second on 2 GB, a wiped
follower serves again in 18 to 24 s and one paused for 45 s in 5 to 8 s. Before, neither did until the load stopped.

## Problem

[An export](export-by-revision.md) sends a deletion as a marker, and markers are kept within a quarter of the history limit: about 270,000, or 13 s
of that load. An export that a forgotten marker overtook had to start again from nothing, and a whole copy takes 19 s. A paused follower first
threw away its own state. Healthy replicas' checkpoints went round in the same way, so their logs grew.

Neither the simulator nor the lab could have shown it. They reused a fixed set of names, and a name that comes back frees its marker. Both now have
*jobs*, keys with a new name each time, in their everyday traffic.

## Options

The first three were only reasoned about.

1. **Keep more markers, or hold them during a copy,** as was done for backups. That moves the failure to a slower copy or a longer pause.
2. **Keep, for each export, the deletions of keys that it has sent.** That is bounded, but it is state in one donor. It is lost when the donor
   changes, and nobody has kept it for a replica that was away, or for the time between two checkpoints.
3. **Send a list of live records after the copy, without a snapshot.** A deletion that is forgotten during the list spoils it, so progress would
   still depend on the markers lasting for some time.
4. **Make that list part of [the small state](small-state.md),** which is as of one moment already. A record that is freed before its turn has
   its number set aside. This is the choice. It costs a byte or so for each record, and only in an export that was overtaken.

It rests on one fact: a record that compaction has made needless is never needed again, on any replica. So a list from any donor is safe to act on
at any later time. `store/sweep.go` has the details. Each of these has a test that fails without it:

- The list says what compaction has left, and not what the donor has yet to free, since replicas tidy at different times.
- A key that was deleted unseen and then created again loses its old value, or a read of the past would show it after its deletion.
- Stale markers are swept too. Otherwise a [quiet watch](quiet-watches.md) on that key would be told that nothing had happened.
- Each chunk of records carries a short list, which goes round the records already sent. With only the final list, an importer of 2,000 keys held up
  to 5,239 on the way. The test now allows 30% over.

The importer's store is updated in place, and is emptied only when it cannot be trusted. It is not a second copy: the replica does not serve until the
copy ends. Its old checkpoints stay on the disk until the new file is whole, and a crash meanwhile restarts from them.

## Another of the same kind

The simulator tries a wiped follower, one cut off for 20 s, and checkpoints, under six patterns (`TestCopiesConvergeUnderAnyWritePattern`). At `9e4ca84`
new names, bulk deletions, expiring leases and frequent compaction each failed all three, and large values made the follower discard its state.

The sixth had another cause, and still failed with the sweep. Copies were paced at one and a half times the *log*. A put with `ignore_value` is a few
bytes of log and makes a whole record, so the copy never gained. The pace now follows the log or the records written, whichever is more.

## Measured

    sudo steadyhand lab run churn

Five replicas, with their data in memory, 1.9 million keys and 100,000 jobs of 1 KB, for 120 s. One run each, on 32 cores that other work kept
busy (load averages of 50 to 100 in the last two), so **the latencies mean nothing** and are left out. No run had a violation.

| Server | Wiped, serves after | Paused for 45 s, serves after | Checkpoints finished by each replica | Commands failed |
|---|--:|--:|---|--:|
| [`9e4ca84`](data/churn-9e4ca84.json) | not within 45 s | not within 45 s | 0, 0, 0, 1, 1; none after 8 s | 0 |
| [With the sweep](data/churn-first.json) | 24.2 s | 8.1 s | 2, 2, 2, 3, 3 | 95,044 |
| [The same, with slices of the list half as long](data/churn-second.json) | 17.7 s | 5.5 s | 2, 2, 3, 3, 4 | 0 |

At `9e4ca84` the wiped follower began its copy seven times, 13.7 s apart, and finished only after the load had ended. The failed commands of the second
row came in a few stalls of a second or two. The overloaded machine is the likely cause, but that was not shown.

Later, `lab run churn --cores-per-replica 4` ran on 32 cores that ran nothing else, with the data in memory. No run had a violation or a failed command.

| Server | Wiped, serves after | Paused for 45 s, serves after | Checkpoints finished by each replica | p99 |
|---|--:|--:|---|--:|
| `f65618a`, before the sweep | not within 45 s | not within 45 s | 0, 1, 1, 1, 1; none after 15 s | 12.5 ms |
| `a7827c0`, first run | 17.7 s | 5.1 s | 3 to 4 | 6.7 ms |
| `a7827c0`, second run | 17.6 s | 5.0 s | 3 to 5 | 6.8 ms |
| `a7827c0`, third run | 17.6 s | 6.6 s | 2 to 5 | 7.2 ms |

`BenchmarkSweep`, once, on the busy machine: with half of 2 million keys deleted and forgotten, the list is 1.0 MB, made in 123 slices of 0.33 ms at the
median. The importer removes the million keys in 733 slices of 2.0 ms.

## What can still fail to converge

- A link, disk or backup reader that is slower than the writes.
- A small state so large that the leader's tail moves on before it has been sent. By arithmetic that is about 400 MB, some twenty million leases, at
  60 MB/s of writes with the default limits. It was not tried.
