# B95: a waiting Lock was bounced as not applied, and left its key in the line

**Found by** an independent test of the clients.

**How it showed.** A follower stuttered for 4 s. etcd's Go client repeated the Lock calls that waited there. Those without a lease then stood behind their own first keys for a minute. One with a lease and one
endpoint timed out, and its key later took the lock for good.

**Cause.** A replica that shed its clients also refused its own waiters' withdrawals, and ended their calls with the error that says that nothing was done.

**Fix.** A slow replica no longer ends a waiting call ([B66](b66-slow-replica-refuses.md)). One that is catching up still must, and cannot write. It now keeps trying to withdraw the key, for five minutes. A call that brought no lease, and whose key
is still there, gets an `Unavailable` that the client does not repeat.

A replica or relay that is told to stop first ends these calls, and withdraws their keys while it still takes writes. A caller who brought a lease has 250 ms to ask again elsewhere, and so keep its place.

One that is killed, or has lost its quorum or its membership, cannot withdraw anything. Those keys go with their leases, or with a retry. No other replica can know that their callers have left.

**Cost.** With waiters, stopping takes 250 ms longer, and up to 2 s without a quorum. A waiter that asks again later than that goes to the back of the line.

**Test.** `etcdapi.TestAWaiterThatIsSentAwayLeavesNoKeyBehind`, `etcdapi.TestAServerThatStopsLeavesNoWaitersKeyBehind` and `steadyhand.TestAReplicaThatStopsWithdrawsOnlyTheWaitersWhoDoNotAskAgain`. All fail without the fix.
