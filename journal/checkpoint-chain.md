# Checkpoints on disk

**Problem.** Checkpoints share a disk with the log, are written while apply runs ahead of that log,
and must survive a crash at any step. The choices below were reasoned about and crash-tested on the
simulated disk. None was timed, and the two 32 MB steps are guesses.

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
