# B215: a delayed Lock request can evict its own retry from the line (open)

**Found by** an independent test of the fix for [B11](b11-late-join.md).

**How it showed.** Callers with short deadlines repeated Lock with the same lease, at any replica. 7 of 330,000 calls got "session is expired" while their leases lived, two of them with no fault.
The test below gets that answer every time from one replica. That those seven had this cause is likely, but was not shown.

**Cause.** An abandoned call reaches its replica, or reads the key, only after its retry has written it, and before the news that its caller has left. It looks like the newer call, so it writes the key,
and withdraws it when that news comes. The retry finds its key gone. Only a key that is still waiting can be withdrawn so: a holder loses nothing, and no two hold the lock.

**Why it is open.** A Lock request has only a name and a lease, so nothing says which of two calls is the later. A retry that takes over and then gives up, while the earlier call still seems to wait, leaves the same history, and there the key must go.
These were weighed, and none was built:

- A waiter whose key has gone joins again. It has still lost its place, and an abandoned call would do the same, and take a lock that its client has given up or unlocked.
- A waiter writes its key again whenever another call has. Two such calls would write without end, and the withdrawal can still come first.
- Only the call that created a key withdraws it. A retry that gave up would block the line for as long as its lease lived (B11).

**Cost.** The waiter gets a misleading error, and loses its place. It can ask again with the same lease.

**Test.** `steadyhand.TestADelayedLockRequestDoesNotEvictItsRetry`, which is expected to fail.

**A later attempt** had a failed call offer its key to the other waiters for 0.5 s before it withdrew it. That ended the evictions (30 of 30 before, as on etcd, and none after), but [let two hold a lock](b244-offer-two-holders.md), and was undone.
