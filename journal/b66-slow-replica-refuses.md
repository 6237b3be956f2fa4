# B66: a slow replica refused clients that had nowhere else to go

**Found by** independent tests with Patroni and Kubernetes.

**How it showed.** A 30 ms fsync on one follower demoted a PostgreSQL primary. An API server with one starved endpoint failed 1,297 of 2,917 writes. A healthy replica that was 10 ms further
away failed all of its stock clients. etcd failed none of these.

**Cause.** After 1.2 s of slowness a replica sent every client away, closed new connections and answered JSON with 503.

**Fix.** A slow replica serves whoever comes. The stances Easing and Starved are gone, with the code that made way for their goodbyes. Only a replica that can answer nothing still sheds.

etcd's Go client uses every connection that it has, so one with other endpoints must still be sent away. It is first put on trial (`transport/trials.go`): one call is bounced, and two PINGs show whether
it came back. A client whose call was served elsewhere gets GOAWAY, and its next connection waits in the lobby. One whose call came back is left alone, but for a trial now and then. Other languages' clients, and JSON, see no change.
The conformance suites now run with default flags.

What remains:

- A replica that falls so far behind that it must copy state still sheds until it has.
- The lobby knows a client only by its host. A new client that dials between another's GOAWAY and its return takes its place, and waits for up to 19 s. So does one whose other endpoints fail
  after it was sent away, or that cancels the very call on trial between two attempts.
- `/readyz` still has `not_slow`, which is a promise. `?exclude=not_slow` leaves it out.

**Cost.** A client with other endpoints leaves only after its next call to the slow replica and a quarter of a second, and comes back for another trial every 19 s. A starved replica must read those calls, where it used to read
nothing. A client with one endpoint has some calls bounced twice, which takes 50 ms and two round trips: those of its first moment, and then about one a minute. Clients in other languages are no longer moved. The effect on the time to recover has not been measured on a quiet machine.

**Test.** `steadyhand.TestASlowReplicaServesThoseWhoKnowNoOther` fails without the fix. `etcdapi.TestASlowReplicaSendsAwayOnlyThoseWhoHaveSomewhereElse` shows both sides.

Tests that asserted the old behaviour: `TestAPausedReplicaShedsStockClientsAndAdmitsThemAgain` wanted a plain gRPC watch with one endpoint to be ended. As `TestAPausedReplicaMovesStockClientsAndAdmitsThemAgain` it wants
etcd's client with three endpoints to hang up, under the same fault. `TestAbandonNamesTheCallsThatWereRead` went with `Abandon`, and one check of `TestStarvationFailsNoWrite` with `Preoccupied`. That test, the table of stances and one case of
`TestWritesAreHeldWhileTheReplicaIsStuck` name the new stances.
