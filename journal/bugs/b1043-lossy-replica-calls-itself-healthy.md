# B1043 and B1044: a replica that lost 20% of its packets called itself healthy, and timed writes out

**Found by** [an independent test under loss](../last-changes-check.md#puts-that-time-out-under-loss).

**How it showed.** The replica's links to its peers stalled on and off. It went between cutting etcd's clients off and welcoming them, while its peers held it slow. Writes that it had taken timed out.

**Cause.** Accusations count for 300 ms. With its links stalling in turn, the replica seldom had three at once. For the same reason it took its own stalls for broken links, and sent its backlog by way of the healthy replicas.

**Fix (B1043).** Against the replica that heard it, a peer's last word counts for 3 s. In the simulator, four runs of 20 s had logged 151 changes to a detour. Eight now log none.
It was not run on real replicas.

**Cost.** A replica that is accused, and then cut off, holds itself slow for 2.7 s longer.

**Still open (B1044).** The writes that it has taken can still time out. Every way out of the machine loses as much, and TCP doubles its wait at each loss, from 200 ms before Linux 6.15.
Detours are no cure: of the four runs that had them, one failed 290 commands, at a load under which the eight without them failed none. Sending each write on all connections at once was not tried.
The simulator lacks the hedge through the peers, which real replicas have, and which did not save those writes.

**Test.** `health.TestAReplicaThatHearsItsAccusersOneAtATimeKnowsThatItIsSlow` fails without the fix. Expected to fail: `scenario.TestAReplicaThatLosesAFifthOfItsPacketsAnswersWhatItHasTaken`.

## B1044 on real replicas

Each run had six faults of 6 s, with 20% loss both ways, and etcd's Go client, on a busy machine.

| Clients' endpoints | Loss | Peers' least timeout | Calls that timed out |
|---|---|---|---|
| All five | to peers | short; 200 ms | none; none |
| All five | to peers and clients | short | none |
| Only the lossy one | to peers | short; 200 ms | 413, in one fault; 152 reads, in one fault |

So these runs showed it only for clients that cannot leave, though the earlier bursts were too rare for 18 faults to rule out. No fix was tried.
The replica has four ways out, and its relay hedges within a client's budget. Letting it use all four at once might help.

## B1044 beside etcd

Promise 3 says of a slow replica that "a write that it has already taken cannot be moved, and may time out", and that a client with no other endpoint "is served, as slowly as the replica runs".
Promise 8 is broken only by calls "that would have succeeded on etcd". So both were run at the same time, twice, on a busy machine. One follower lost 20% of its packets to its peers, each way, in six faults of up to 8 s. Each kind of client made 300 calls a second, with 5 s for each.

| Failed, of about 15,000 puts and as many reads | Steadyhand | etcd 3.4.16 |
|---|---|---|
| Clients with all endpoints | none; none | 255 puts and 1,188 reads; 359 and 1,233 |
| Clients with only the lossy one | none; none | 1,467 and 2,004; 1,702 and 2,918 |

etcd also lost 7 and 10 leases. The timeouts seen earlier are real, and the simulator, with an older kernel's waits and no forwarding, fails up to 3,200 calls of clients that cannot leave. But no remedy causes them, and etcd has far more.

The expected failure requires that none of those fail, which is more than is promised. `scenario.TestAReplicaThatLosesAFifthOfItsPacketsHarmsOnlyThoseWhoCannotLeave` has the same fault.
It holds clients with other endpoints to promise 3, with no failure, and requires that the others recover once the loss has ended.
