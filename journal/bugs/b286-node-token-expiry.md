# B286: with a password, Node's client can lose its leases or hang once its token has expired

**Found by** an independent test of the clients, with etcd as the control.

**How it showed.** Node's `etcd3` 1.1.2 had a password, one endpoint, a lease and a watch, and was older than `--auth-token-ttl`. One reset of its connection cost 30 of 30 such clients both, and none on etcd.
If a token expired during an outage of 3 s, 30 of 30 clients hung, and none on etcd. When a member restarts, etcd loses such leases and hangs such clients too.

**Cause.** A token expires at a time that is sealed into it, where etcd extends one at each use. That client opens its streams again with the old token, and never logs in for them.
The hang is its own: a refusal in its circuit breaker's trial call makes that call wait for itself.

**Why it is open.** No fix was built. [security.md](../../docs/security.md) promises that a token expires however much it is used, so to extend it would let a stolen one work for ever. Nor would the other replicas know of its use.

**What to do.** Give such clients certificates, or raise `--auth-token-ttl`, which may be a year.

**Test.** `steadyhand.TestRenewalsGoOnAfterAResetWithTheTokenThatTheyHaveUsed` is expected to fail.

**Closed** later: a simple token [that is in use](../tokens-in-use.md) no longer expires, and the tests that were expected to fail now pass. A JWT ends at its `exp`, as on etcd.
