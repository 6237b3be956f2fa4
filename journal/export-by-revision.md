# Exporting without a snapshot

**Problem.** Checkpoints and catch-up both copy 2 GB while 60 MB/s of writes go on, at a pace set by a
disk or peer that may be slow.

**Options** (the first two only reasoned about).
1. Pin a revision and walk the keys. Every version replaced meanwhile must be kept, so the slowest
   reader decides the exporter's memory, and a transfer cannot move to another donor.
2. Walk the keys without a pin, then replay the log. The log must then outlast the transfer, and
   transactions cannot be replayed on a state that is partly newer than they are.
3. Walk the records in the order written, and finish when the walk reaches the newest.

**Choice: 3.** A record that is trimmed before the cursor gets there has a successor further on, so it
can be skipped. The last call adds leases, sessions and counters, and the importer checks the hash.
Records have the same numbers on every replica, so one cursor serves for resuming from another donor,
for incremental checkpoints, and for topping up a replica that is merely behind. It finishes only if
it runs faster than the writes.

**Deletions** have no successor, so their markers are kept after the history, within a quarter of its
limit. A cursor is too old if a forgotten marker is both ahead of it and no older than the compacted
revision at which the transfer began. Such a transfer had to start again, until [it learned to sweep](churn.md).

While designing it I first took the exporter's tidying position as that horizon. But replicas tidy at
different times, so a second donor could send a value whose deletion the cursor had been told it did
not need. Export now skips what compaction has made obsolete, whether or not it has been freed.

The property test then found a second hole, once it was run 1,000 times instead of 100. An export from
nothing, imported onto a store that was not empty, could lose a deletion that was forgotten midway. If
the key had been created again, the final hash agreed and only past reads were wrong. The importer now
applies the same rule to what it really holds, at every chunk, and refuses with `ErrCursorTooOld`.

That fix made the test accept the refusal on any chunk, not only the first. A separate review found the
change needed (the old test fails on the fixed code) but too wide: the licence outlasted the transfer
that earned it, and asked for no reason. It now ends with that transfer, and the donor must have
forgotten a deletion that the importer has not seen. The narrowed test passed 3,000 runs, and failed
both with the fix removed and with an importer that refuses too much.

**Measured** on 2M keys of 1 KB, written in random order, on a busy VM; single runs.

| | |
|---|---|
| Export | 700 to 1,000 MB/s |
| Import, into memory never touched before | 130 MB/s with the first indexes, 180 now |
| Final chunk with 40,000 leases and 3,000 sessions | 1.5 to 1.7 ms |

**The aim of 1 GB/s for import was missed**, by far. A profile showed cache misses first: 44% of the
time went on inserting keys into the ordered index in random order, and 27% on the hash index. Page
faults were a fifth to a half of an import into fresh memory, varying from run to run. So:
- The hash index is prefetched for 32 records at a time, and ahead of each bucket split.
- A chunk's new keys enter the ordered index together, sorted, each leaf fetched during the next search.
- The store maps one region (at most 64 MiB) ahead, and the node faults it in on another goroutine.
  That also spares the loop: touching 2 MiB took 0.17 ms at the median and 0.57 ms at p99, in a
  benchmark that reuses the same gigabyte. Regions for values over 16 KiB are not mapped ahead.

| Import, MB/s; single runs, side by side | Before | After |
|---|---|---|
| Fresh memory | 144 (213 in another run) | 193 |
| Fresh memory, faulted in ahead, as in a node | | 378 |
| Memory used before | 264 | 433 |

A third of the last figure's time goes on searching the tree of leaves, whose bounds are strings on the Go heap.
Building the ordered index on another thread was not tried.
