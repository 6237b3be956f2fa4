# B73: RangeStream took quadratic time beside any write

**Found by** an independent comparison with etcd.

**How it showed.** A stream of 600,000 keys took 32 s beside 100 small puts a second, and 1.5 s alone. Beside heavier writes it ended as compacted.

**Cause.** Each chunk was a range at the first one's revision. Once that was past, counting the keys that were left meant visiting them all, for a count that was thrown away.

**Fix.** Later chunks ask for no count (`api.OmitCount`), and stop at their limit. The same stream takes 2.5 s beside the writes.

**Cost.** The request has a field that etcd lacks, number 50,000. It is ignored in a transaction, so no logged command changes.

**Test.** `store.TestAPageWithoutACountStopsAtItsLimit`.
