# Leaving the history to the log

**While writes are heavy, a checkpoint omits replaced values, and joins the chain only when the log has made up for them.** With skewed keys, an increment fell from 1.3 times its log to under a quarter.

## The problem

One replica had an ext4 capped at 125 MB/s, two million keys, and 60,000 Zipf-skewed writes of 1 KB a second, in transactions of 30. The disk was full throughout, and **no checkpoint ended in 43 s**.
p99 was 60 ms, and then 1.1 s once the file became urgent.

- An export [ends only by outrunning the writes](export-by-revision.md). Within the history nothing can be skipped, so the disk had to take the log twice over: 132 MB/s.
- An increment holds all the history that it spans. With a history longer than the time between checkpoints, each would be as large as its log.

## Options

| | |
|---|---|
| Rarer checkpoints | Not built. The history is still written once for each, and still has to be outrun. |
| Compression | Not built. It does nothing for values that are compressed or encrypted already. |
| Files that point into the log | Not built. Loading would have to parse commands, and a copy from a peer has no log. |
| Dropping replaced records altogether | Not built. Trimming goes record by record, so the replay would compact at other entries than the peers did. |
| **Hollow records, and a deferred file** | Chosen. |

## The design

A replaced version is exported without its value. The file is then *deferred*: it is synced under a name that a restart removes. When the store has compacted past all that it omits,
and this disk's log has that entry as committed, one rename publishes it. A restart loads hollow records, and has compacted them away before the log ends.

The export also settles its end early. Once its cursor is in the newer half of the history, it captures the small state, and goes only up to that moment. Without this it would hover just behind the writes,
where few records have been replaced yet. If compaction overtakes it, it settles again.

Three things could show a hollow record.

- **A logged read of the past** would be replayed with another result. The store counts those, and any gives up the deferred files. The first version counted them in transactions only.
  The property test found that a plain range in an entry is run too, so they are counted where a revision is checked.
- **The store runs ahead of its own log.** So publishing goes by the commit index on the disk.
- **A damaged log** may end too soon. The store knows what it lacks, passes that on in its exports, and its replica does not serve until it has been compacted.

Each of these conditions, and the wait for compaction, was removed in turn, and a test in `sim/lean_test.go` failed each time.

## What it gains by itself

| The same replica, one run each, on a busy machine | Before | Lean |
|---|--:|--:|
| MB/s written | 125, the cap | 88 |
| The checkpoint of the stored keys | never ended | freed the log 45 to 50 s into the load |
| An increment after 64 MiB of log, with 100 MB of keys, MB | 78 to 137 | 13 to 15 |

The second run was starved of processors, so its latencies say nothing. Copying on the state loop falls with the bytes. It was not moved off that loop, where it goes in steps of 256 KiB:
another goroutine could read records only if tidying and defragmenting left them in place.

With [the new pacing](disk-share.md) too, a million keys and a history of 1 GiB, the disk took 78 MB/s once the first base was written: 66 for the log, and the rest for increments.
No further base fell within those 100 s. Bases should add about 5.

## What it costs

- The log is kept for as long as the history, and a restart replays that in place of importing it.
- A replica that must copy state gives up its deferred files, and first writes the history out. This is why lighter loads keep whole files.
- Keys of equal popularity gain nothing, and small values little.
