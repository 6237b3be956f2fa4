# B51: behind a load balancer, the client stayed on a removed replica

**Found by** an independent test of the Go client.

**How it showed.** After `member remove`, every call timed out for good and the lease was lost, while a new client of the same endpoint was served.

**Cause.** A removed replica stays up and says that it is not serving. A connection was closed only if it was silent or surplus, and with one endpoint it was neither.

**Fix.** While no replica can take a call, `routing` closes a connection that is not serving and dials again, after 2 s at first and 16 s at
most, each times a client's own factor of up to 1.5. The relay has the same router. A replica that serves but has no leader is kept: etcd's client stays there too.

**Cost.** While no replica serves, each client dials each of its connections again about every 20 s.

**Test.** `TestAClientBehindABalancerLeavesAReplicaThatDoesNotServe`.
