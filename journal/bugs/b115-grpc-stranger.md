# B115: the native client's gRPC calls reached a stranger

**Found by** an independent test of the fix for [B22](b22-stranger-cluster.md).

**How it showed.** One of a client's endpoints was given to an unrelated cluster. Its puts stayed at home, but 18 of 65 acknowledged `RoleAdd`s were written to the stranger.

**Cause.** Auth and Maintenance go over gRPC, round all the configured endpoints, and nothing there checked the cluster.

**Fix.** Those calls carry the ancestry of the client's cluster. A replica or a relay whose own cannot have succeeded it refuses them with the error on which etcd's client tries
its next endpoint. A call that names its endpoint, such as `Status`, is exempt.

As in B22, a client that has not yet heard any cluster serving has none to keep to, and an older stranger does not check. The stranger still sees the call and its token.

**Cost.** One more header for each ancestor, on those calls.

**Test.** `client.TestGRPCCallsDoNotGoToAStranger`, which fails without the fix.
