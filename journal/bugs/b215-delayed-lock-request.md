# B215: a delayed Lock request could evict its own retry from the line

**Found by** an independent test of the fix for [B11](b11-late-join.md).

**How it showed.** Callers with short deadlines repeated Lock with the same lease, at any replica. 7 of 330,000 calls got "session is expired" while their leases lived, two of them with no fault.
That those seven had this cause is likely, but was not shown. With one endpoint 200 ms away, a call to it given up after 50 ms, and a retry at a near one, 30 retries of 30 got that answer, as on etcd 3.7.4.

**Cause.** An abandoned call reaches its replica, or reads the key, only after its retry has written it, and before the news that its caller has left. It looks like the newer call, so it writes the key,
and withdraws it when that news comes. The retry finds its key gone. Only a key that is still waiting can be withdrawn so: a holder loses nothing, and no two hold the lock.

**Fix.** A call that finds its key there already sends its client an HTTP/2 PING, and writes only after the answer (`transport.Stream.Echo`). The client cancelled the call before it sent the retry,
so the cancellation comes ahead of that answer, and the call ends without a write. None of the 30 fails now, at a replica or through a relay. The fix only holds a write back: when a turn is given, or a key withdrawn, is as it was.

**Left by that fix.** A proxy answers a PING itself, and HTTP/1.1, which JSON uses, has none. There the news may still come too late. And if a caller really has two calls open for one key, the later takes the key with it when it gives up.

A request has only a name and a lease, so both leave the same history as a retry that gives up while its abandoned call still seems to wait, and there the key must go. These were weighed, and none was built:

- A waiter whose key has gone joins again. It has still lost its place, and an abandoned call would do the same, and take a lock that its client has given up or unlocked. That blocks the line for as long as the lease lives, which is worse than an error.
- A waiter writes its key again whenever another call has. Two such calls would write without end, and the withdrawal can still come first.
- Only the call that created a key withdraws it. A retry that gave up would block the line for as long as its lease lived (B11).

One was built: a failed call offered its key to the other waiters for 0.5 s before it withdrew it. That [let two hold a lock](b244-offer-two-holders.md), and was undone.

**Cost.** A Lock or Campaign that is repeated while its key is there takes one more round trip to its client, which also comes out of the 250 ms in which a stopping replica keeps a place. A first call takes none.

**Test.** `steadyhand.TestALockRequestThatWasGivenUpOnItsWayLeavesItsRetryAlone`, which fails without the fix, and `transport.TestAnEchoNeedsAPingThatFollowsIt`.
`steadyhand.TestADelayedLockRequestDoesNotEvictItsRetry` gives up its second call only after that has written.

## The waiter joins again after all

"Session is expired" was a wrong answer, so the first option was built, with guards. A waiter whose key has gone looks at the event of that deletion.

| It finds | It does |
|---|---|
| The last write was its own, or the lease has ended | Fails with etcd's error, as before |
| Another call wrote last, and an older key was still ahead at the deletion | Joins again, once it has heard that its caller waits. Nobody had the turn, so it undoes no Unlock. |
| The key was first, or the history no longer says | Fails with `Aborted`, which says that the lease lives |

**Cost.** It goes to the end of the line. A call whose caller has vanished behind a proxy, with no deadline, is no longer removed by a retry that gives up, but only when the proxy ends it.

**Test.** `TestADelayedLockRequestDoesNotEvictItsRetry` now requires the lock, and fails without the fix.

**An independent attempt to break it** found that an abandoned JSON call joined again after its caller's Unlock, and kept the lock, in 4 runs of 4. Its replica had lost the network, and the caller's close was still in TCP's back-off.
So a call now joins again only after an answered PING, and over HTTP/1.1 gets `Aborted`. `TestAWaiterThatCannotHearItsCallerDoesNotJoinAgain` fails without that.
A proxy's answer shows no more, so by reading the same could happen behind one. A connection that may be a proxy's, which is any but that of gRPC for Go, therefore gets `Aborted` too.
So does a waiter whose JWT has expired behind a relay, which the same attempt saw fail with "invalid auth token".

The table's guess could undo an Unlock. [B1365](b1365-waiters-end-wrongly.md#the-fix) replaced it by a record in the store.
