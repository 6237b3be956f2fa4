# B64: deleting a prefix again stalled every replica

**Found by** an independent test of storage.

**How it showed.** After 4 million keys had been deleted, each delete of 4,200 more under the same prefix held other clients for 0.2 to 0.8 s.

**Cause.** A tick must write a slice of markers, and the search for them visited every dead key that was still remembered.

**Fix.** Each leaf of the index notes which of its keys lack a marker, and only those are visited. Others now wait about 2 ms.

**Cost.** 16 bytes for each leaf of about a hundred keys.

**Test.** `store.TestADeletionDoesNotVisitKeysThatWereDeletedBefore`.
