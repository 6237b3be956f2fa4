# B1322: a few hundred clients behind a gRPC proxy shut out every further login

**Found by** an independent test of the fix for [B951](b951-grpc-proxy.md), which caused it.

**How it showed.** Through nginx or HAProxy, 276 idle clients with a password logged in to three replicas of 2 GiB, and no more could. When 1,000 started at once, nginx took the refusals for failed upstreams, and etcd's clients got 502.
And a restart of nginx cost 574 of 800 leases whose holders' fixed JWT had expired. It now costs none.

**Cause.** A tunnel was charged 16 KB as a call's handler, which is more than a stranger's connection has free. One that was opened for a login kept that part of the strangers' share until its client's next call.

**Fix.** A tunnel counts as a connection already, so it is charged only as a plain call. The client opens it again as soon as it has logged in.
All 600 and all 1,000 were then served, through nginx and through Traefik. Traefik also carried 3,000 to replicas of 1 GiB, where it had carried 1,440.

**Cost.** A tunnel's goroutines and buffers lie outside the limit on calls, as a connection's do.

**Test.** `etcdapi.TestATunnelTakesNoMoreOfTheLimitOnCallsThanAPut` fails without the fix.

etcd's clients meet that limit behind Traefik too, as they did before. That is part of [B170](b170-bursts-refused.md).
