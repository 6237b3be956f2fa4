# B95: a waiting Lock was bounced as not applied, and left its key in the line

**Found by** an independent test of the clients.

**How it showed.** A follower stuttered for 4 s. etcd's Go client repeated the Lock calls that waited there. Those without a lease then stood behind their own first keys for a minute. One with a lease and one
endpoint timed out, and its key later took the lock for good.

**Cause.** A replica that shed its clients also refused its own waiters' withdrawals, and ended their calls with the error that says that nothing was done.

**Fix.** A slow replica no longer ends a waiting call ([B66](b66-slow-replica-refuses.md)). One that is catching up still must, and cannot write. It now keeps trying to withdraw the key, for five minutes. A call that brought no lease, and whose key
is still there, gets an `Unavailable` that the client does not repeat.

What remains: a replica that stops or leaves cannot withdraw its waiters' keys. They go with their leases, or with a retry.

**Cost.** None.

**Test.** `etcdapi.TestAWaiterThatIsSentAwayLeavesNoKeyBehind`, which fails without the fix. `etcdapi.TestAServerThatStopsLeavesNoWaitersKeyBehind` shows what remains, and is expected to fail.
