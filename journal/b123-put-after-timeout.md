# B123: on a narrow link, puts waited for all of an abandoned read

**Found by** an independent test of the Go client.

**How it showed.** With one endpoint and 2 MB/s, a read of 30 MB timed out. Two of the next five small puts, with 3 s each, ended as unknown.

**Cause.** The client closes a connection that is bringing an unwanted answer, unless it owes a write's result. The next put was on it before the client looked.

**Fix.** A new write waits for such a connection to be closed, or goes elsewhere. Of the writes already on it, only those that may return keys keep it open,
since the cluster may not keep their results: transactions, and puts and deletes with `prev_kv`. Others are sent again under their identity.

**Cost.** Such a write waits up to 200 ms and a dial.

**Still open.** A write that may return keys, and was sent before the read was abandoned or in its answer's first 200 ms, still waits behind that answer and may time out. Closing the connection could lose its only result.

**Test.** `client.TestAWriteDoesNotWaitForAnAbandonedAnswer`, whose last case is expected to fail.
