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
