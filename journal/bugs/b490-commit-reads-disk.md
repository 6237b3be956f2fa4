# B490: under a memory limit, a commit read the disk

**Cause.** The log wrote exactly its frames, and then a mark of 32 bytes. To change part of a page that is not cached, the kernel reads the page first.
A fresh segment has nothing to read, and a recycled one is usually still cached. Under a memory limit it is not, so each commit waited for a read.

**Fix** (`wal/pages.go`). Every write to a segment covers whole pages. The log keeps its last page in memory, and also the first, for the header's sake. The format is unchanged.
Padding only the end of each write was the first idea. It leaves a read after any pause in which the last page is evicted, and another when a stretched segment's header is rewritten.

Repeating synced bytes adds no risk, since the kernel already wrote that page whole. Zeros after the last frame carry no stamp, so a torn frame still looks torn.

**Test.** `wal.TestACommitNeverReadsTheDisk` counts the writes that change part of a page, and cuts the power after each commit. It counted 454 to 956 before, and now none.
The file system may still read its own metadata. No run under a real memory limit was made after the fix.
