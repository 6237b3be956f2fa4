# B2341: a steady load stopped the cluster about once a minute

**Found by** an independent test of a replica at its limits.

**How it showed.** Clients overwrote 250 MB at 20 MB/s, on disks of 2,000 MiB and 45 MB/s. No checkpoint ended. The disks filled, nothing was written for 8 s, and about 24,000 calls failed.

**Cause.** A checkpoint ended only by outrunning the writes, and its planner took a file that was longer than a base to be nearly done. Files were lean only from 32 MiB a second, whatever the disk, and not for ten minutes after one transaction had read the past.

**Fix.** [The store measures what is left](../write-rate.md). Files are lean once the disk cannot take the writes twice, and one that the writes are outdating ends at a fixed point. One read of the past costs only the files that were deferred then. On the same real replicas no call of 255,801 then failed.

**Cost.** A fixed file may borrow an eighth of the memory budget. On a slow disk files are lean sooner, so a restart replays more log.

**Tests.** `scenario.TestASteadyLoadWithinTheDocumentedSizesIsNotSlowed`, `store.TestAFixedLeanExportWritesEachKeyOnceAndSaysWhatIsLeft` and `store.TestTheLogMakesUpForALeanExport`.
