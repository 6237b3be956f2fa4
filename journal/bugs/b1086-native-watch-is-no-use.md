# B1086: a watch of this module's client did not keep its context's token alive

**Found by** an independent test of permissions. [B257](b257-fixed-token-loses-leases.md) had noted it as a limit.

**How it showed.** A simple token expired beside the open watch, which then ended for good in a rolling restart. With etcd's client both lasted.

**Cause.** Only gRPC streams held their tokens. This client keeps a receipt, but only for a `Config.Token`.

**Fix.** A native watch stream holds its token too. One in which a relay merges several users' watches does not, since it may outlast the user who opened it.

**Limits.** A watch whose context has a JWT still ends if it moves after the `exp`.

**Cost.** The token with which a client with a password opened a watch now lasts as long as that, as over gRPC.

**Test.** `steadyhand.TestAWatchOfThisModulesClientKeepsItsContextsTokenAlive`.
