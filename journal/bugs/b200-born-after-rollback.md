# B200: after a rollback of every folder, a relay's Go client could not write

**Found by** an independent test of the clients.

**How it showed.** Every member was put back to a copy of its folder, while a relay and its Go client kept running. All of that client's writes then ended as "too old to be retried".

**Cause.** A write is dated by the newest log index that its client has heard of, and one from the future is refused. The client forgot that index only when it had no connection left, and a relay's stay open.

**Fix.** The client keeps an index for each connection, which every notice replaces, as a relay does. New writes take the highest of those that have a leader.
An earlier date can only get a write refused, never run twice, and a write that has been sent keeps its date. So one that was sent before the client heard of the rollback may still end as unknown.

Found beside it, by reading: a new watch that was asking whether the cluster had been rolled back missed the ending of [B151](b151-watch-after-refounding.md), and waited for good.
That read now starts again every 10 s, after the same check as in any other watch.

**Cost.** None.

**Test.** `client.TestWritesAreNotBornInTheFutureAfterARollback` and `TestAWatchThatIsCheckingItsFloorEndsWhenItsClusterIsReplaced`. Both fail without the fix.
