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
revision at which the transfer began.

While designing it I first took the exporter's tidying position as that horizon. But replicas tidy at
different times, so a second donor could send a value whose deletion the cursor had been told it did
not need. Export now skips what compaction has made obsolete, whether or not it has been freed.

The property test then found a second hole, once it was run 1,000 times instead of 100. An export from
nothing, imported onto a store that was not empty, could lose a deletion that was forgotten midway. If
the key had been created again, the final hash agreed and only past reads were wrong. The importer now
applies the same rule to what it really holds, at every chunk, and refuses with `ErrCursorTooOld`.

**Measured** on 2M keys of 1 KB, written in random order, on a busy VM; single runs.

| | |
|---|---|
| Export | 700 to 1,000 MB/s |
| Import, into memory never touched before | 130 MB/s with the first indexes, 180 now |
| Final chunk with 40,000 leases and 3,000 sessions | 1.5 to 1.7 ms |

**The aim of 1 GB/s for import was missed**, by far: a full load takes 10 s of CPU. A third of that is
inserting keys into the ordered index in random order, a quarter appears to be first-touch page
faults, and a fifth is the hash index. Building the ordered index afterwards, or on another thread,
was not tried.
