# B123: on a narrow link, puts waited for all of an abandoned read

**Found by** an independent test of the Go client.

**How it showed.** With one endpoint and 2 MB/s, a read of 30 MB timed out. Two of the next five small puts, with 3 s each, ended as unknown.

**Cause.** The client closes a connection that is bringing an unwanted answer, unless it owes a write's result. The next put was on it before the client looked.

**Fix.** A new write waits for such a connection to be closed, or goes elsewhere. Those already on it are sent again under their identity, on a new one.

The cluster may not keep the result of a write that returns keys: a transaction, or a put or delete with `prev_kv`. At first such a write kept the connection, and so still waited. Now it is sent again too, and the
old connection is *set aside*: it takes no calls, but is read until the write has its answer from either. With one endpoint, 2 MB/s and 3 s each, 7 of 8 transactions sent during a read timed out before, and none after.

**Cost.** Such a write waits up to 200 ms and a dial. For that time, or while its result arrives, the unwanted answer still shares the link.

**Still open.** If the write has run and its result was too large to keep, the only copy lies behind the unwanted answer, and the write waits for that. Only a protocol that can cancel an answer part of the way would mend it.

**Test.** `client.TestAWriteDoesNotWaitForAnAbandonedAnswer`, and `TestAResultBehindAnAbandonedAnswerIsAwaitedWhileItMayCome`. `TestAResultThatIsNotKeptDoesNotWaitForAnAbandonedAnswer` is expected to fail.
