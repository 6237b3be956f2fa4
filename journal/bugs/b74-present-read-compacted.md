# B74: a long read of the present failed as compacted

**Found by** an independent test of storage.

**How it showed.** Eight long ranges of eight, which named no revision, failed with "required revision has been compacted" when another client deleted an unrelated tree of 50 MB.

**Cause.** The deleted values counted as history held for the reader, though they took no more memory than before.

**Fix.** A reading is charged at most what has been added since it began. Heavy writes could bring the same error, so a reading that named no revision now begins again at the
present state when it can be held no longer. That covers lists of leases and hashes too.

**Cost.** A read that is overtaken again and again ends by its timeout.

**Test.** `store.TestAReadOfThePresentOutlastsAnUnrelatedDeletion`, `store.TestAReadOfThePresentBeginsAgainRatherThanHoldTooMuch`.
`TestReadingOutlivesTrimmingWithinALimit` required the error of a read that named no revision; that read now names one, and the limits are as they were.
