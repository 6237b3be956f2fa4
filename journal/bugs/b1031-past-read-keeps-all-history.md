# B1031: one read of the past got a start with less memory killed, every time

**Found by** trying the start with a smaller budget under a real limit, which an earlier check had only presumed.

**How it showed.** A replica had 900 MB of history, and was started in a cgroup of 512 MiB. That took 250 MiB. But after one transaction that both wrote and read an old revision, both of two starts were killed.

**Cause.** The first replay met a value that it had shed. The second then shed nothing at all.

**Fix** (`store/shed.go`). The first replay notes the revisions that the log reads. The second keeps only the values that are visible at those. If that is still not enough, a third keeps everything, as before.

**Cost.** A start may read the folder three times. A log that reads over 4,096 past revisions, or one at which every key had another value, still needs that memory.

**Tests.** `steadyhand.TestAStartWithASmallerBudgetKeepsOnlyTheHistoryThatItsLogReads` took over 600 MiB of a budget of 416 without the fix. `store.TestASecondReplayShedsAllButWhatTheLogReads` compares the results of random logs.
