# B941: a slow replica took etcd's clients back every 20 s

**Found by** an independent test of slow faults that last.

**How it showed.** Two followers of five had 5% of a core, or 100 ms of delay each way. The p99 of 150 of etcd's Go clients recovered, and then rose to about a second, for 1 to 5 s, every 20 s.

**Cause.** gRPC waits 20 s for a handshake. So after 19 s the lobby let in every guest, in case it had lost its other endpoints. Each had to be tried and sent away again, and those that had left together came back together.

**Options.**

| | Why not |
|---|---|
| Close an overdue connection, and keep its place | A guest with nowhere else ([B66](b66-slow-replica-refuses.md), [B124](b124-lone-client-stranded.md)) would wait for the whole fault. gRPC's back-off also grows to two minutes, by which a mended replica's clients would be late. |
| Let in a few at a time | Each costs its client about a second. That is 5% of the time, which p99 shows. |
| Give each guest a connection for 2 ms | Chosen. |

The first two were rejected by that arithmetic, and not built.

**Fix.** Nobody is let in merely for having waited. Guests get *glimpses* in turn (`etcdapi/glimpses.go`): the handshake, and GOAWAY 2 ms later. gRPC takes that for a success, and dials again at once.
A client with nowhere else has calls waiting, which it sends in that moment, whatever the round trip. They are served, its streams stay, and its next connection is let in. Any other client seldom has a call due.
A busy one does, so once such a call has misled, that host's calls are served but let nobody in. Streams are believed separately, since they are rarely opened by chance.
The rest between a guest's glimpses is 500 times what the last really took, from 1 s to 15 s. A guest that gets none in 15 s has both frames in one write.
Its wait now counts from its goodbye, since a starved replica may accept the dial seconds after it began.

**Cost.** About one call in 500 of those that a slow replica would have had still reaches it. Each guest dials about once a second, and all together at most 500 times. A host's busy client may be tried once more in a fault.

**Test.** `etcdapi.TestAClientThatWasSentAwayStaysAwayWhileTheReplicaIsSlow`, `TestAGuestThatLosesItsOtherEndpointsIsLetIn` and `TestANewcomerInAnothersPlaceIsLetIn` fail without the fix.
`TestGlimpsesFailNoCallOfABusyClientAndLetItInOnceAtMost` guards the cost. The two cases that showed it had 6 and 8 bad seconds of 40 before, and none after.
With one follower starved and another late for 92 s, neither Go client had a bad second after the first four, and no call failed. A Kubernetes API server beside a leader starved for 60 s had no write take over 0.22 s.

**In a crowd.** With 2,500 clients and 3% of a core, the relapse at `cae2f07e` failed 923 of their calls, and had not ended after 10 s. Now there was none in 38 s.
But that replica takes 170 dials a second for as long as the fault lasts, and those who stay feel it. At first the guests all dialled again together, and at 5% of a core their reads then took up to 4.9 s.
The dials are now spread (`TestACrowdThatCameTogetherDialsAgainInTimeAndAtAnEvenPace`). At 3% their p99 was then 1 to 5 s, with two timeouts, against 1 to 3.6 s between the old relapses.
