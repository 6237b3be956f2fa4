# B215: a delayed Lock request could evict its own retry from the line (partly open)

**Found by** an independent test of the fix for [B11](b11-late-join.md).

**How it showed.** Callers with short deadlines repeated Lock with the same lease, at any replica. 7 of 330,000 calls got "session is expired" while their leases lived, two of them with no fault.
The first test below got that answer every time from one replica. That those seven had this cause is likely, but was not shown.

**Cause.** An abandoned call reaches its replica, or reads the key, only after its retry has written it, and before the news that its caller has left. It looks like the newer call, so it writes the key,
and withdraws it when that news comes. The retry finds its key gone. Only a key that is still waiting can be withdrawn so: a holder loses nothing, and no two hold the lock.

etcd 3.7.4 does the same, whichever call came first, since a call that fails deletes the key without a condition. With the two calls at different replicas, 30 of 30 retries failed, there and here.

**Fix.** A Lock request has only a name and a lease, so nothing says which of two calls is the later. But the key should stay while either waits, and that can be asked. A call that gives up a key which it did not create
*offers* it first: it writes it once more, waits 0.5 s, and withdraws it only if nobody has written it since. A waiter that sees two writes since its own *claims* the key by writing it, and so keeps its place.
One write alone gets no answer, so an abandoned call does not take the key back from a retry that has just joined. Three waiters with one key would answer each other for ever, so each claims at most eight times.

Now 30 of 30 retries keep their places, also through a relay with a token that has expired. With 32 callers that repeated Lock with deadlines of 2 to 40 ms, in two runs of 40 s, one with replicas pausing, no call was told that its session had expired,
and no holder lost its key, though that was so before the fix too. On etcd, without pauses, 213 were told so, and a holder was overlapped or had lost its key 1,632 times. Of callers that gave up, 8 of 489 had left a key, as when the answer comes just too late. It was 12 of 505 before, and 48 of 575 on etcd.

To have the waiter join again was rejected: it has lost its place, and an abandoned call would take a lock that its client has given up.

**Still open.** The retry is evicted as before if it cannot claim within 0.5 s, as when its replica is paused (30 of 30), or has no claim left. The first has no fix. To the call that gives up, a waiter that is stalled looks like one whose replica was killed,
and for that one the key must go, or it blocks the line for as long as its lease lives ([B11](b11-late-join.md)). Any other time only trades the one for the other.

**Cost.** A repeated call that gives up makes one more write, and its key stays 0.5 s longer, in which it may hold up the line. If its replica is killed in that time the key stays, as any waiter's does.
Go's `concurrency` package does not write a key that is there, so it does not claim one. As on etcd it must not be given a lease and a name whose Lock call has just failed, and "just" is now that much longer.
An abandoned call whose replica has yet to hear that its caller has left also claims the key, and withdraws it when it does hear.

**Test.** `steadyhand.TestADelayedLockRequestDoesNotEvictItsRetry` fails without the fix. `TestCallsThatShareAKeyFallQuietAndTheLastWithdrawsIt` holds the limit on claims.
`TestADelayedLockRequestDoesNotEvictARetryWhoseReplicaStalls` is expected to fail.
