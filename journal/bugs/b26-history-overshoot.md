# B26: large writes after small ones overran the history

**Found by** an independent test of storage.

**How it showed.** After 260,000 small puts, 900 puts of one 1.4 MB key took every replica to 1,300 MiB, with a budget of 512.

**Cause.** Each entry trimmed a number of records, whatever its bytes: 258 small ones freed 28 KB while it added 1.4 MB. Freeing was paced by records too.

**Fix.** While the history is over its limit, an entry also trims twice the bytes that it added (`trimBytes`). That is a binary search, so it takes no longer for a large entry.
Each step then frees enough records to match, even if all are of the smallest size (`TidyAfter`). The same run now peaks at 182 MiB.
[B27](b27-restart-overshoot.md) and [B28](b28-delete-stops-trim.md) are of the same kind.

**Cost.** A step that applies 1 MB may free 12,000 small records, where it freed about 500. It changes what a logged command does, so it holds only for entries of edition 1 (`version.Rules`).

**Test.** `store.TestTrimmingKeepsPaceWithLargeValues`, `store.TestTidyingKeepsPaceWithLargeValues`.
