# B1536: with pages of 64 KiB, each commit wrote 64 KiB

**How it showed.** With the log told that a page has 64 KiB, a put of 100 bytes gave the kernel 129 KiB. No such kernel was run.

**Cause.** The log wrote whole pages of the kernel's, so that a commit never has to read one first. But XFS writes only the blocks of a page that are dirty.

**Fix.** The log writes blocks of 4 KiB. Where the kernel's pages are larger, the next segment is cached ahead even if it is recycled. That reads it from the disk if it has been evicted, but not on a commit's path.

**Test.** `wal.TestOnlyNewSpaceIsCachedAheadOfTheWriter`.
