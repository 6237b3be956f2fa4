# B100: a follower's short pause failed GetStream

**Found by** an independent test of the clients.

**How it showed.** Five pauses of 300 ms failed ten GetStream calls of etcd's Go client with "there is no connection available".

**Cause.** An accused or cut-off replica bounced RangeStream, as it does Range. The client repeats Range, but not RangeStream.

**Fix.** RangeStream is not bounced. Every other call that is, the client repeats or resumes.

**Cost.** It waits at a slow or cut-off replica, as with etcd.

**Test.** `etcdapi.TestARangeStreamIsNotBounced`, which fails without the fix.
