# B1137: a follower that served from its overflow file stops serving after a restart

**Found by** an independent test of the fix for [B1032](b1032-small-changes-are-not-shed.md).

**How it showed.** A follower in 488 MiB followed a leader with 3 GiB, and served 400 MB, partly from its overflow file. The history had 13 MB of overwritten values.
After a kill and a start it answered no read in the 40 s tried, as in a second run with 300 MiB. With nothing overwritten it served within 10 s.

**Cause.** `recoverState` sheds the history that does not fit the memory, though the file has room for it. The replica then serves only once the leader has trimmed that, and this leader has no reason to.

**Fix** (`node.shedHistory`). A member of several sheds only once the file can take no more, or if its folder is itself in memory. In three runs it served every value again, 14 to 23 s after the start.

**Cost.** Such a start is as slow as its disk, where shedding was quick. A lone member still sheds at once, since it trims for itself.

**Test.** `node.TestAFollowerShedsNoHistoryThatItsOverflowFileHolds` was expected to fail.

In one run of an independent test, a restart of every replica with less memory peaked at 475 MiB, with a budget of 439. Before the fix it was 382. When that was [staged again](../check-of-proxies-upgrades-and-slowness.md#leads-that-were-followed), the excess was the file's cached pages, and no replica was killed.
