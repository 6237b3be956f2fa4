# B1363: an evicted waiter whose lease had ended got `Aborted`

**Found by** an independent test of locks, which also proposed the fix. It came with the last change to [B140](b140-unanswered-join.md#a-turn-is-claimed-in-the-log)'s evictions.

**How it showed.** A waiter's server froze, and its key was evicted. A second call with its lease created the key elsewhere, and the lease was revoked. When the server woke, the first call got `Aborted`, and not "mutex: session is expired": 4 of 4 at each of a relay, a follower and the leader.

**Cause.** `explainLoss` took a write after the key's deletion as proof that the lease lived. It shows only that the lease lived then.

**Fix.** The call then asks about its lease, and still never joins again. It cannot ask if its JWT has expired behind a relay: see [B1365](b1365-waiters-end-wrongly.md).

**Cost.** One more read, by a call that is about to fail.

**Test.** `steadyhand.TestAnEvictedWaiterLearnsThatItsLeaseEndedAfterARetry` fails without the fix.
