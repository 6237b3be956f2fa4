# B66: a slow replica refused clients that had nowhere else to go

**Found by** independent tests with Patroni and Kubernetes.

**How it showed.** A 30 ms fsync on one follower demoted a PostgreSQL primary. An API server with one starved endpoint failed 1,297 of 2,917 writes. A healthy replica that was 10 ms further
away failed all of its stock clients. etcd failed none of these.

**Cause.** After 1.2 s of slowness a replica sent every client away, closed new connections and answered JSON with 503.

**Fix.** A slow replica serves whoever comes. Only a replica that can answer nothing still sheds.

etcd's Go client uses every connection that it has, so one with other endpoints must still be sent away. It is first put on trial (`transport/trials.go`): one call is bounced, and two PINGs show whether
it came back. A client whose call was served elsewhere gets GOAWAY, and its next connection waits in the lobby. One whose call came back is left alone, but for a trial now and then. Other languages' clients, and JSON, see no change.
The conformance suites now run with default flags.

Trials during the fault were not enough for a starved replica. With 5% of a core and 600 clients they took 9.7 s, and 83 calls timed out. So a replica with 200 connections tries each client once while it is well,
at a random moment: when all five tried at once, a sixth of the calls went right round and came back. That has a cost of its own, [B126](b126-crowd-fails-calls.md).

What remains:

- A replica that falls so far behind that it must copy state still sheds until it has.
- The lobby knows a client only by its host. A new client that dials between another's GOAWAY and its return takes its place, and waits for up to 19 s. So does one whose other endpoints fail
  after its trial, or are all slow too, or that cancels the very call on trial between two attempts. This is open: `etcdapi.TestANewcomerDoesNotTakeThePlaceOfOneWhoWasSentAway` shows the first case.
  Nothing that a client sends before the handshake says who it is. Two remedies were tried: to keep nobody for over 2 s, and to let in the guests whenever their host dials once too often.
  Both brought the crowd back. With 1,000 clients, a starved replica and a newcomer every 2 s, p99 then stayed at about 250 to 1,350 ms, where it is now about 30 ms or less after a second. Both were left out.
- A trial could take a client with one endpoint for one with several, and still does if its back-off is long: see [B124](b124-lone-client-stranded.md).
- `/readyz` still has `not_slow`, which is a promise. `?exclude=not_slow` leaves it out.

**Cost.** In a crowd, each Go client has one call bounced by each replica, in good health, and logs a warning. Otherwise a client with other endpoints leaves only after its next call to the slow replica and a quarter of a second. It comes
back for another trial every 19 s. A client with one endpoint has some calls bounced twice, which takes 50 ms and two round trips: those of its first moment, and then about one a minute. Clients in other languages are no longer moved.

**Test.** `steadyhand.TestASlowReplicaServesThoseWhoKnowNoOther` fails without the fix. `etcdapi.TestASlowReplicaSendsAwayOnlyThoseWhoHaveSomewhereElse` and `TestAStarvedReplicaSendsAwayThoseWhoHaveSomewhereElse` show both sides.

Tests that asserted the old behaviour: `TestAPausedReplicaShedsStockClientsAndAdmitsThemAgain` wanted a plain gRPC watch with one endpoint to be ended. As `TestAPausedReplicaMovesStockClientsAndAdmitsThemAgain` it wants
etcd's client with three endpoints to hang up, under the same fault. `TestAbandonNamesTheCallsThatWereRead` became `TestAbandoningNamesTheCallsThatWereRead`, for a client that has passed its trial.
It lost its check that a call whose request never came gets REFUSED_STREAM, along with the code that sent that. `TestStarvationFailsNoWrite` no longer wants `Preoccupied`, since nobody has been sent away in it. The table of stances and one case of
`TestWritesAreHeldWhileTheReplicaIsStuck` name the new stances.

**Narrowed by [B941](b941-relapse.md).** A newcomer in another's place, and a guest that had lost its other endpoints, each waited 19 s. In the package's tests both are now let in after about a second.
That is longer at a starved replica, or in a crowd. And where a call in a glimpse has once misled, a host's stranded client is served only glimpse by glimpse, until it opens a stream. Before, it was let in after one long wait.

**It may cost a lease.** In an independent test 220 of etcd's clients shared an address, and 30 had only the two starved replicas of five. One lease of 10 s expired in each of three runs.
Each replica takes the client to be served by the other, so it depends on glimpses. `etcdapi.TestALeaseOutlastsTheStarvationOfBothItsClientsEndpoints` stages that, and is expected to fail.

**A host's glimpses no longer wait for its last guests to dial again.** That rule was to help find the right connection to let in, and cost two round trips for each batch. With 250 clients on the address, 20 more had only two replicas that were 150 ms late each way.
They lost 11, 9 and 11 leases with the rule, and 5, 0, 0 and 6 without, on a crowded machine. `TestAGuestsGlimpseDoesNotWaitForItsNeighboursToDialAgain` fails with it.

Beside two starved replicas, 8 to 14 of 30 leases were lost with the rule, and 2 to 15 without. A pause lengthens a glimpse, and so puts off the next. Rounds of 3 s at most did not help. With larger batches too, 0, 0, 0 and 3 were lost.
But 0.5 to 4% of the other clients' calls then took over 100 ms for the whole fault, against 0.2% at most, so that was left out.
