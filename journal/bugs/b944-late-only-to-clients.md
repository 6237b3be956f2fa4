# B944: a replica that was late only towards clients was never found

**Found by** an independent test of slow faults on some links only.

**How it showed.** Packets between the clients and one replica were 200 ms late each way. The p99 of etcd's client stayed at 440 ms. Steadyhand's clients that only watched stayed too, with events 220 to 290 ms late.

**Cause.** Verdicts come from the links between replicas, and a client learnt only from its hedged calls.

**Fix, in the client** (`routing/roundtrips.go`). A connection that brings events, and has had no call, is probed every second or two. If that is late, all are probed at once, and each is penalized by what it took beyond twice the first.
One that loses by far becomes the client's last choice. At first it was only kept out of rebalancing, and a second fault then drove watches back to it. If all are far later than before, another is dialled.
In a run with two late replicas a watcher still stayed: the lateness had become usual before its spare was compared. They are now compared for as long as there is a spare.

**Fix, in the replica** (`node/clientside.go`). Each replica puts in its vitals what the kernel knows of the round trips to a sample of etcd's Go clients. One whose lower quartile is far above the upper quartile of a majority steers as a slow one does,
and also sends on the watches that have any event. Comparing those quartiles keeps a mix of near and far clients from convicting anybody. Guests in the lobby count, so the evidence outlasts the clients' departure.
Comparing with a socket's own past was not built: a slow network at the clients would have every replica bounce every call.

**Cost.** Up to 32 system calls four times a second, and a probe for each watching client that has events. The kernel's figure includes delayed acknowledgements: it was about 20 ms where the true round trip was under 1.
So the margin is 45 ms, and etcd's clients stay at a replica that is 20 ms late each way. That belongs with [B1040](b1040-late-to-clients.md). Loss towards clients is not looked at, and relays do not compare themselves so. An older replica sends no figures, and counts as no evidence.

**An independent attempt to break it did.** Two replicas were 150 ms late each way, and some of etcd's clients had only those two. Both sent them away: 85 calls timed out and 3 of 20 leases were lost, where `cae2f07e` failed none.
Adding the round trip to a trial's wait still lost 2 leases in one run of two, and was left out. So a replica now does nothing for its distance while another is slow or as far.

**Still open,** as part of [B1041](b1040-late-to-clients.md): with two such replicas etcd's clients stay. Steadyhand's 60 that only watched left, and had no relapse in 90 s.

**Test.** `client.TestAClientThatOnlyWatchesLeavesReplicasThatAreLateOnlyToIt` fails without the fix. The replica's side has `node.TestAReplicaIsFarFromItsClientsOnlyBesideANearerMajority` and `etcdapi.TestAWatchWithFewEventsLeavesADistantReplica`.
