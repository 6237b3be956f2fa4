# B1360: behind one balancer, a frozen replica costs leases (open)

**Found by** an independent test of proxies, as a lead. It was then reproduced on real processes.

**How it showed.** Each client kept one lease of 10 s alive, and one follower of three was frozen for 30 s. The balancer took the replicas in turn, and checked no health. Each cell is one run's expired leases.

| The clients' endpoints | Steadyhand's client | etcd's client | etcd's client on etcd 3.7.4 |
|---|---|---|---|
| nginx's `grpc_pass` | 4 of 100, in its tunnel | 31 of 100 | 37 of 100 |
| The same, with nothing frozen | 0 of 100 | | |
| A TCP balancer | 4 of 100, and 11 of 300 in a second run | 33 of 100 | 33 of 100 |
| That balancer under three addresses | 0 of 300, though one went 9.6 s unanswered | | |
| The three replicas | 0 of 300 | | |

**Cause.** A client holds one connection to each endpoint, so with one it cannot hedge. It closes a silent one after 5 s. One time in three the balancer sends it back, and that dial takes 2 s to fail, and the next 4 s.
That misses the 5 s of promise 3. The promise already leaves etcd's client to its own timeouts at a frozen replica, and none were set.

**Not fixed.** Two ways were weighed, and neither built.

- Giving up sooner would only lower the odds. It would also cut off the clients of a sole replica that pauses, or is slow to accept them, and lose the answers that only their connections can bring.
- A second connection to the same endpoint would mend it. But the client, the relay and `routing` all rest on one link for each endpoint, and so does the poll that chooses a cluster.

**Test.** `routing.TestAClientBehindOneBalancerLeavesAFrozenReplicaInTime` is expected to fail. It runs in simulated time.
