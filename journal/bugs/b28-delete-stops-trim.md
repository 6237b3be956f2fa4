# B28: nothing was trimmed beside a large delete

**Found by** an independent test of storage.

**How it showed.** Deleting 440,000 keys beside writes of 1 MB took every replica from 280 MiB to between 771 and 941, with a budget of 512.

**Cause.** Trimming stopped at a deletion until it was settled, which takes a tick for each 4,096 keys. Nor is anything freed while its markers are being written.

**Fix.** Trimming passes an unsettled deletion once a whole history's worth has been written after it, as a client's Compact always could. Until then it stays, for its watchers.
Markers are written at least as fast as other writes take memory, so what waits to be freed is about the size of the markers at most. The same run now peaks at 331 MiB.

**Cost.** A watcher of the deleted range that is more than the history behind ends as compacted, as it would for any other write. It changes what a logged command does, so it holds only for entries of edition 1 (`version.Rules`).

**Test.** `store.TestTrimmingPassesADeletionThatIsNotSettled`.
