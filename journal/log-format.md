# The log's format, and torn against corrupt

**Problem.** A crash may lose any subset of the unsynced sectors, and a recycled file is full of
old frames. Recovery must cut that off silently, yet never do so to acknowledged data. And a group
commit must cost one sync, even when it starts a new segment.

## Choices

Alternatives here were reasoned about, not built, unless numbers are given.

- **A random salt for each use of a file**, in every frame. A segment number would also expose stale
  frames, but recovery searches past a bad frame, and a client could plant a guessable one in a value.
- **Each frame says how much was synced before it**, and each sync is followed by an unsynced 32-byte
  mark that says the same. A gap below that offset is damage; above it, a torn write.
- **Each sector carries a stamp** (1.6% of the space). See "What failed".
- **Every start begins a new segment**, whose opening names the exact length of the one before.
  Frames beyond a torn tail can then never come back, with nothing to zero. After damage the same one
  write cuts the log and clears `Whole`, so no crash can come between the two. [It now waits](bugs/b20-damaged-folder.md) until it is needed.
- **A segment is left only when it has nothing unsynced**; otherwise it is stretched. So there is
  one file to sync, and only the newest can be torn.
- **Recovery syncs, then drops the page cache, then reads.** A killed process leaves dirty pages,
  and a failed sync leaves clean ones that the disk never got.

## What failed

The first version had no stamps, and the random test excused a flipped bit after a power cut: with
the mark lost, a bad last batch looked torn. That was thought unavoidable. Then seed 1370 got there
with no power cut, by a failed sync that took the mark. It was avoidable: a crash loses whole
sectors, so a bad frame that is stamped in every sector was not torn. The excuse is gone from the test.

## Limits

- If the mark is lost *and* the last batch loses whole sectors, that is exactly a torn write. So is
  an old copy of the folder, or the loss of its newest files. The rejoin protocol covers these.
  A file that is only cut short [is told from one](bugs/b07-short-log.md), by the size in its header.
- A device that tears inside a sector is reported as damaged, which costs a catch-up from the peers.
- A read error used to stop `Open`, since it may pass, and damage was cut off for good. [It is now damage](bugs/b103-bad-sector.md).

## Measured

`BenchmarkGroupCommit`, 64 KB and a sync at a time; single runs in a VM busy with other work.

| | Mean | p50 | p99 |
|---|---|---|---|
| ext4, freshly allocated segments | 436 µs | 417 µs | 937 µs |
| ext4, recycled by `Prepare` | 231 µs | 202 µs | 744 µs |
| tmpfs, freshly allocated | 44 µs | 14 µs | 37 µs |
| tmpfs, recycled | 25 µs | 21 µs | 68 µs |

Fresh tmpfs pages were expected to slow every write. They do not: the cost falls on the one write
that allocates a segment. Replaying 512 MB ran at 1,450 MB/s from tmpfs and 930 MB/s from ext4.

6,000 seeds of 12 restarts each passed, with and without flipped bits (`go test ./internal/storage/datadir
-seeds 6000`). Of nine planted bugs the tests caught eight; the ninth, a commit index repeated in a
later opening without being clamped, now has its own test.
