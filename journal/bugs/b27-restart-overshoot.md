# B27: a restart needed far more memory than running did

**Found by** an independent test of storage.

**How it showed.** A replica that ran in 905 MiB needed over 2,000 to read its own checkpoints.

**Cause.** Each chunk freed old versions by its number of records. A chunk of one large value freed 258, so the work was still among the small records of an
early checkpoint while every superseded large value was loaded.

**Fix.** A chunk also frees by its bytes. A copy from a peer takes the same path. The same restart now needs 965 MiB.

**Cost.** None.

**Test.** `store.TestLoadingFreesOldValuesAsFastAsItReadsNewOnes`.
