# B171: a nested transaction that only read could end with `DataLoss`

**Found by** a review of the fix for [B125](b125-unused-promises.md).

**How it showed.** In a test of the package: where its response found no room, such a transaction was said to have been applied, and lost its response.

**Cause.** `shapeOf` did not look into a nested transaction, and so took it for a write that cannot run again.

**Fix.** It looks, within the same limit on fields. One that only reads now waits for room and runs again, like any read. The replica logs it all the same, as etcd does. So one with an identity, which would
only get its first result again, is still treated as a write, and so is one of over 16 KiB ([B142](b142-swaps-wait-for-each-other.md)).

**Cost.** None.

**Test.** `etcdapi.TestANestedTransactionThatOnlyReadsIsRunAgain`.
