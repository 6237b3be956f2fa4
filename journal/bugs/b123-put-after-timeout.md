# B123: on a narrow link, puts waited for all of an abandoned read

**Found by** an independent test of the Go client.

**How it showed.** With one endpoint and 2 MB/s, a read of 30 MB timed out. Two of the next five small puts, with 3 s each, ended as unknown.

**Cause.** The client closes a connection that is bringing an unwanted answer, unless it owes a write's result. The next put was on it before the client looked.

**Fix.** A new write waits for such a connection to be closed, or goes elsewhere. Those already on it are sent again under their identity, on a new one.

The cluster may not keep the result of a write that returns keys: a transaction, or a put or delete with `prev_kv`. At first such a write kept the connection, and so still waited. Now it is sent again too, and the
old connection is *set aside*: it takes no calls, but is read until the write has its answer from either. With one endpoint, 2 MB/s and 3 s each, 7 of 8 transactions sent during a read timed out before, and none after.

If the write had run and its result was too large to keep, the only copy still lay behind the unwanted answer. Now a server lists the results that wait behind a megabyte or more, for as long as they do. When a copy of such a write comes
with the same credential (or [a later token](b249-token-loses-result.md)) on another connection, and the cluster has not kept its result, it gets that one (`native.waitingResults`). A client that was told so by another replica asks the first once more, if it has a new connection to it.
With 2 MB/s and 10 s, a delete of 3 MB just behind an abandoned read of 30 MB lost its result in nine runs of nine: with one endpoint, with three, and through a relay. It now gets it in all nine, in 4.2 to 5.8 s.
Where the client cannot connect to that replica again, or prefers others, the write waits for the old connection, as before.

**Cost.** Such a write waits up to 200 ms and a dial. For that time, or while its result arrives, the unwanted answer still shares the link. A result may cross twice. The protocol is unchanged.

**Test.** `client.TestAWriteDoesNotWaitForAnAbandonedAnswer`, `TestAResultThatIsNotKeptDoesNotWaitForAnAbandonedAnswer`, `TestAResultIsFetchedFromTheReplicaWhereItWaits` and `native.TestAWaitingResultGoesOnlyToItsSenderAndOnlyWhileItWaits`.
`TestAResultBehindAnAbandonedAnswerIsAwaitedWhileItMayCome` now has a replica that hands no result over, as an older one does not.

**A second fix.** At first a result was handed over only if the server's own queue was congested, and what the kernel has buffered counts as sent. With one endpoint, a result of 2.25 MB behind an abandoned read of 3 or 4 MB took 10.2 s, and was lost to a deadline of 8 s in five runs of five. Now a large result counts itself, and that case took 5.3 s, in one run. `native.TestALargeResultIsHandedOverThoughNothingIsQueuedAheadOfIt` fails without this.
