# B230: a starved replica with thousands of etcd's clients fails a few calls (partly open)

**Found by** the referee's `slow-leader` with etcd's client. It is what [B216](b216-slow-goodbyes.md) left: one failed call of 1.1 million, in two runs of six.

**How it showed.** With 3,000 clients, 4,000 writes a second and a leader held to 5% of a core, 16 calls timed out, all begun in the fault's first 5 s. That was one run, on a crowded machine, of a build that logged more.

**Cause.** That run had 2,984 connections that were known to have other endpoints, and 17 that were not yet. Those are not sent away, and were due about as many calls as failed. No write was in flight, and none was answered late, so it seems that
their calls were not read in time. A starved replica reads from nobody while it writes its goodbyes, which took 2 s. By reading, it then comes to those calls only in turn with closing the thousands of connections that have left.

Two runs at 15,000 a second overloaded the machine, and prove little. They show a second way: about 100 to 200 writes were in flight, and some timed out as the loop made way for the goodbyes. Which of the two failed B216's single calls is not known.

**Fix, of the second part.** After the goodbyes, the connections of those who left are read, and so closed, only 64 at a time. And writes have their 2 s ahead of new connections from the end of the goodbyes, where the goodbyes used that up.
With 3,000 clients, 20 more that had no other endpoint, and 5% of a core, four runs failed 41 to 114 calls before, and none after. The referee's `slow-leader` at 15,000 a second was clean in one run, and recovered within 2,150 ms.

**Still open.** Those who stay wait for the goodbyes, here for up to 3.7 s in all. With 3% of a core, 151 and 175 calls still failed, against 256 and 315.
When every client also had a lease and a watch, the 20 had 138 and 151 calls fail, and 11 and 25 `KeepAlive`s of 10 s gave up. An earlier form of the fix did not help there, and this one was not measured.

That form also read those who stay during the goodbyes. It made the goodbyes a quarter longer, and the others' recovery at 3% of a core over a second longer, so it was left out.

**Cost.** The loop makes way for about 0.3 s more, at 5% of a core. Connections that were sent away stay open for some seconds longer. New ones may wait for 2 s after the goodbyes, and still for 5 s at most.

**Test.** `transport.TestAbandonedConnectionsAreClosedAFewAtATime` and `etcdapi.TestWritesThatWaitedForTheGoodbyesGoBeforeNewConnections` fail without the fix.
`etcdapi.TestAStarvedReplicaReadsThoseWhoStayDuringItsGoodbyes` is expected to fail. It shows the first part of the cause.

**Tried since.** [The leavers were muted first](../data/b230-mute-first.patch), so that the pollers waited only for that. It passes the test above, and did not help on real processes.
A follower had 3% of a core, 2,500 clients with a lease and a watch each, and 20 more with no other endpoint. The machine was crowded.

| | Leases of the 20 that were lost | Failed calls of the 2,500, in the first 12 s | Their lost leases |
|---|---|---|---|
| `cae2f07e` | 0, 20 | 4, 4 | 0, 0 |
| With [glimpses](b941-relapse.md) | 20, 20 | 52, 3 | 0, 0 |
| Muting first as well | 20, 20 | 455, 66 | 15, 1 |

It was left out. With 5% of a core, in one run of each at a load average of 120, the 20 lost one lease at `cae2f07e` and none with glimpses. The 2,500 lost none and 11.

**After [unread calls were bounced](../fewer-guesses.md#bouncing-unread-calls)** the same case at 3% lost 3 of the 20 leases, and 20 just before, in one run each. That is within what runs differ by, and the cause is unchanged.

## A third cause: renewals and reads waited for the log

The goodbyes took under 2 s, yet those who stayed went on failing for ten. Their puts were answered in 2 s, and their reads not in 5. A starved replica diverts writes to its peers, but renewals and linearizable reads waited
for it to apply the log, until it was so far behind that it forwarded everything. In one run that took 16 s.

**Fix.** Renewals now go where the writes do, those already waiting included. So do linearizable reads, if the replica is starved. Behind a narrow link their answers would only add to the load.

A follower had 3% of a core, and 1,200 clients beside the 20. The machine was crowded, and overloaded in the second run before the fix.
The first run in each of the first two rows had a fault of 14 s, and the others one of 20 s.

| | Lost leases of the 20 | Their failed calls |
|---|---|---|
| Before | 10, 20, 0 | 31, 63, 7 |
| Renewals diverted | 0, 0 | 10, 1 |
| Reads too | 0, 0 | 0, 0 |

**Cost.** Those calls take one more hop while a replica lags. `forward.TestRenewalsDoNotWaitForALaggingReplicaNorReadsForAStarvedOne` fails without the fix. The wait for the goodbyes remains.
