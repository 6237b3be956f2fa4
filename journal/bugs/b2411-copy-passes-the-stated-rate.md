# B2411: a copy was written faster than the disk's stated rate

**Found by** an independent test of a replica at its limits, as a lead.

**How it showed.** A copy was written at 190 MB/s to a disk that was stated to take 125.

**Cause.** The disk's owner charged for a copy's chunks, and never held them back. They had already arrived, and the receiver's credit went only by what its disk had yet to write.

**Fix.** What a copy has written beyond the stated rate counts against its credit.

**Cost.** With a stated rate, a copy is no faster than five sixths of it.

**Test.** `sim.TestACopyKeepsToTheDisksStatedRate`, which wrote at over four times the rate without the fix.
