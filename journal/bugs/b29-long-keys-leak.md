# B29: deleted long keys stayed in the index

**Found by** an independent test of hostile clients.

**How it showed.** After 2,546 keys of 1.4 MB had been put and deleted, one at a time, every replica had 1,860 MiB with 16 MiB of data, and died.

**Cause.** When a leaf of the ordered index splits, the common prefix of the keys on either side is copied as a bound. It stayed after they had gone, and no limit counted it.

**Fix.** A bound over 256 bytes is cut afresh whenever it is longer than its leaf's first key. Those that remain count in the footprint. The same run now takes 170 MiB.

**Cost.** None for keys under 256 bytes.

**Test.** `store.TestLongKeysLeaveNothingInTheIndex`.
