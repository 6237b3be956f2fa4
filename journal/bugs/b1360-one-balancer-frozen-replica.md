# B1360: behind one balancer, a frozen replica costs leases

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

| Option | Verdict |
|---|---|
| Give up sooner | It only lowers the odds, and cuts off the clients of a sole replica that pauses. |
| Always hold two connections to the address | It doubles the connections of every lone replica and relay, and one time in three both reach the same replica. |
| Dial again as soon as a call is late | A sole replica that pauses would be dialled by all its clients. |
| **Chosen:** *twins*, further endpoints with the same address, dialled only once all is silent | Each still has one link, so the client and the relay hardly change. Only this one was built. |

**Fix.** `routing/twins.go`, for clients and relays with one or two endpoints. The usual rule then adds a dial every 40 ms, up to three, and the silent connection stays until one has succeeded.
The first 2.5 s remain, so a lease of under 4 s can still be lost. The table's runs on real processes were not repeated.

**Test.** `routing.TestAClientBehindOneBalancerLeavesAFrozenReplicaInTime` sends up to four further dials to the frozen replica. `client.TestAClientLeavesAFrozenReplicaBehindItsOnlyAddress` has the real client.
