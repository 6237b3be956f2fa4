# B1040 and B1041: clients stayed with replicas that were late only to them

**Found by** the sweep of faults on links, `scenario.TestAFaultOnSomeLinksIsLeftBehind`. Of its 504 runs, 15 missed the five seconds, all with a fault between replicas and clients.

**B1040.** One replica was 5 ms late to its clients, one way. p99 stayed at 8.5 ms, against 4.1.

**B1041.** Two replicas were each 100 ms late to their clients and to one peer, or had 2 Mbit/s, one way. After 5 s p99 was still 110 ms, or 55 to 76.
On real processes, with 100 ms each way, a client that had only those two held its writes back, and after 19 s up to 35 a second timed out.

**Cause.** No majority of peers sees anything, so there is no verdict. A mild delay causes no hedge, and a hedge from one late replica to another shows nothing.
And a client took every late probe for a backlog, since `Router.distance` was the least that it had ever seen.

**Fix** (`routing/ways.go`). A client or relay probes a connection whose answers have all been late for a second. If every probe of the next second takes longer than a call used to, the replica counts as slow, unless no other may be nearer.
A steady round trip also raises the distance. A far replica that is dialled again gets no calls until a probe has shown that it has healed. Every run of the sweep must now recover.
On real processes, with two replicas 100 ms late each way, clients and a relay had left within 4 s, and stayed away for the other 88.
Of ten shorter runs on an overloaded machine, nine were back to its noise within 5 s. One had a second with a p99 of 240 ms after 8. The mild delay was lost in that noise.

**Tried,** in the model of a fleet unless a scenario is named.

| Design | Result |
|---|---|
| [Probing all connections when a spare arrives](../data/b1041-compare-the-spare.patch) | Missed the mild delays, and one other scenario then failed. |
| Probing at the first late answer | Clients that share a processor kept themselves overloaded: 80 ms against 9. |
| Counting only steady round trips | Two narrow replicas took 5.4 s in a scenario. A queue that stands for a second now counts too, and they take up to 3.3. |
| Comparing with endpoints by their states | A new connection had no state yet, so it was closed and dialled again: 100 dials a client in 40 s, when all replicas became far. |
| Going on with a survey after a timely answer, or beside two verdicts | Clients that share a processor were at up to 46 ms a second after two went slow, against 9. Now all of ten seeds have 9. |

**Cost,** for 500 clients in 40 s. p99 was no more than 1% worse in any.

| All replicas | Dials before | Now | Probes a second, for each client |
|---|---|---|---|
| are noisy, and 2 ms away | 3 | 4 | 0.05 |
| have disks that add 80 ms | 0 | 0 | 0.13 |
| run for a fifth of the time | 632 | 615 | 0.23 |
| have standing queues of about 60 ms | 552 | 2,351 | 1.4 |
| become 20 ms further away | 500 | 3,440 | 1.3 |

In the last two a client tries each replica: once behind queues, and else every 30 s until the distance has become usual.

**An independent attempt to break it** found no fault that is left later than before.

**Test.** `scenario.TestClientsLeaveAReplicaThatIsMildlyLateOnlyToThem` and `TestClientsLeaveTwoReplicasThatAreLateToThemButToNoMajority` failed without the fix.
`TestClientsDoNotReturnToReplicasThatAreStillLateToThem` and `routing.TestClientsThatBecomeFarFromAllSettleAndHoldNothingBack` guard the rest.

## Still open: etcd's clients

They cannot move themselves. A replica [sends them away](b944-late-only-to-clients.md) only if it alone is far from them, by 45 ms or more. Behind a relay they are moved.
Letting two do so was tried again, on real processes with 150 ms each way. Clients with other endpoints left, but those with only these two timed out 56 and 500 calls, and lost leases.
Expected to fail: `node.TestTwoFarReplicasOrAMildlyFarOneSendStockClientsAway`.
