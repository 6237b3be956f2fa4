# B57: an overload of starved replicas costs leases

**Found by** an independent test of the admitted limits.

**How it showed.** Five replicas with 0.1 core each were offered 15,000 writes a second. Of 1,500 clients that only renewed, 821 to 1,500 lost their leases (four runs).
With etcd's client and three replicas, up to 292 of 300 did. etcd loses them all. After one TTL without an answer, KeepAlive gives up.

**Cause.** There were five.

1. Every client found its replicas slow and dialled others, 68,000 times or more in 40 s.
2. So little was answered that admission took the overload for a stall, and refused nothing. Nor could equal shares help, with more clients than answers. So no client was told to stop.
3. A crowd of new connections took all the processor time.
4. A renewal over gRPC waited while 64 KiB was read from each of hundreds of writers, which by arithmetic took 20 s.
5. Equally starved replicas convicted each other by turns, and sent etcd's clients away each time.

**Fix.** A Go client pays for further dials with prompt answers ([slowness.md](../../docs/internals/slowness.md#where-a-call-goes)). With only that, 25 to 1,370 leases were lost.
Now a door with a crowd of callers, whose renewals are late while most replicas are saturated is [swamped](../../docs/capacity.md#more-load-than-the-cluster-can-answer): it refuses nearly all else, asks for 3 s of quiet, and keeps etcd's clients.
Only what peers have said in the last 2 s counts towards that. The gRPC server reads less from each connection when a round is slow, unless the others are better off.
The first version also accepted connections slowly ([B212](b212-paced-accepts.md)), and needed no crowd ([B211](b211-swamp-bystanders.md)). Nothing is now done about the third cause.

With that version our client lost one lease of 1,500 in one run of six, on a crowded machine, and none in the others. etcd's lost none of 300 in four runs. The refusals alone left 67 and 292.
Since B211 and B212, our client has lost none in seven runs. etcd's lost 5, 53 and 168 of 300 in three runs of eleven, on a crowded machine, and none in the others.
The first version lost none in three more runs there, so those fixes may have cost something. Which part is not known.

**Second fix.** A record of each door's state, second by second, showed four more causes.

6. Under a small quota, one sample of a replica's use is often far below it, since the kernel lets a process overdraw and then stops it. So the swamped state kept lapsing, and each lapse let in megabytes
   of writes or sent etcd's clients away. A member now counts as saturated for 2 s after it last said so.
7. A door whose holders had been sent away had no late renewal, so it was never swamped, and its writes swamped the others. Late renewals at any door now count.
8. Renewals that wait unread in a socket are timed by no door, so expiry did not wait for them. It now lags by the 5 s that the promise allows while a quorum is saturated.
9. A replica that cannot read marks no answer, so a Go client's window lapsed after 1.5 s and it buried its own renewals in writes. The window now lasts up to 7.5 s unless a write is answered promptly.

With etcd's clients, in eight pairs of runs side by side on a crowded machine, 3 to 268 of 300 leases were lost in six runs before, and none in any after. The longest wait between two answers to one holder was 7.6 s,
so the margin is small. In the simulator, at 60,000 writes a second, 1,490 of 1,500 were lost before, 20 to 80 with all but the last change, and none with it. The last two causes were seen only there.

**What that left.** What clients send before any can know of the overload must all be read. At 150,000 writes a second that takes the simulated replicas longer than the TTL and the lag, and 890 leases are lost.
A longer lag would let any client keep a dead holder's lock. Nor does a lag help a holder that uses `KeepAlive`, which gives up after a TTL without an answer.

**Cost.** A client that makes no calls, or gets no prompt answer, can move four times and then once in 30 s. If all its replicas are silent or leaderless it dials every 5 s.
A swamped cluster answers fewer writes than one that just copes (3,300 a second against 4,650, of 8,000 offered in the simulator), and refused clients stay away for up to 4.5 s after the overload has ended.
Since the second fix, an abandoned lease ends 5 s later on a saturated cluster: one of 8 s lasted 14 to 16 s in the runs above, against 9 to 13 s (the excess is [B154](b154-slow-lease-clock.md)).
Doors are swamped for more of an overload, and those runs had 6,600 writes answered on average, against 10,600. After a mark, a client whose writes all take over 1.5 s has a window for up to 7.5 s.

**Test.** `routing.TestAnOverloadOfAllCausesNoStormOfDials`, `scenario.TestStarvedReplicasGoOnAnsweringUnderOverload`, `admission.TestASwampedDoorTakesRenewalsAndLittleElse`, `poll.TestASlowPollerTakesLessFromEachSocket`,
`health.TestOnlyRecentWordCountsTowardsASaturatedQuorum`, and two cases in `TestTheRemedyFitsTheTrouble`.
For the second fix, `health.TestAQuorumStaysSaturatedThroughALowSample`, `replica.TestLateRenewalsAtOneDoorSwampAnother`, `TestExpiryLagsWhileMostReplicasAreSaturated`, `routing.TestAWindowLapsesOnlyOnceAnswersArePrompt`
and `scenario.TestAnOverloadOfStarvedReplicasCostsNoLease`. `scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease` showed the rest.

## Attempts within a lag of 5 s

None was kept.

**No rule for expiry can mend it.** In a trace of the test, 87 simulated leases ended (870 real ones), each after the whole lag. For 78, a renewal was on its way that no replica had read, and the last of those waited 5.9 s more.
Seven had had only late hedges read, and two a renewal in their last 0.2 s. A connection is read in order, so until then the replicas have seen just what they would have if the holder had died
behind the same writes. They must end that lease within 5 s, and so end this one. Only sending less, or sending renewals apart, can help, and that is up to the client.

| Change | Lost of 1,500 at 150,000 writes a second, on two seeds | Why it was left out |
|---|---|---|
| None | 870, 580 | |
| A lag of 10 s | 180, 0 | It breaks the promise of 5 s, and at 200,000 lost 0 and 550. |
| A write that times out leaves no room in the client's window | 860, 590 | It is too late. |
| A write that times out closes the window | 810, 590 | The same. |
| The client sends no write while one has been unanswered for 1.5 s | 520, 410 | The same. |
| The same, for 0.5 s | 0, 0, and none at 300,000 | Slow disks look the same. With syncs of 1.5 s, 1,670 of about 30,000 writes failed, where none does now. With 0.7 s, p99 went from 1.5 to 2.3 s. |

The last would pass the test, but it fails calls that would have succeeded, against promise 8, and does nothing for etcd's clients. A client could tell a replica that does not read from a slow disk
if the replies to its pings were marked as such. That was not built. The simulator also lacks the Go client's bypass for renewals, so it may overstate that client's losses.

**On real replicas,** on a crowded machine, with leases of 8 s and one run of each but where two are given:

| Client | Cores each | Writes offered a second | Lost |
|---|---|---|---|
| This module's | 0.1 | 50,000 | 0 of 1,500 |
| This module's, with the writers holding leases too | 0.1 | 30,000 | none |
| etcd's | 0.1 | 13,000 | 0 of 300 |
| etcd's, with the writers holding leases too | 0.1 | 12,000 | none |
| etcd's | 0.05 | 300 | 0 of 300 |
| etcd's | 0.05 | 21,000 and 14,000 | 224 and 138 of 300 |

In the last row, each lease that was lost is matched by a `KeepAlive` that had given up, which no lag prevents. In the simulator the losses begin at about 80,000 writes a second, with 20 and 50.

**60,000 writes a second is already at the edge.** Of 18 seeds of `scenario.TestAnOverloadOfStarvedReplicasCostsNoLease`, three lost 20 to 50 leases before [renewals became sets](../lease-sets.md), and two lost 20 and 130 some commits after.
The test's own seed is one of those two. In both, the sampled ticks were under 500 ms and expiry lagged by the whole 5 s, while no renewal had waited in a replica for over half a second. So the lost ones had not been read.
Holding ticks to 500 ms while most replicas are saturated changed no outcome, and was not kept.

## Third fix: expiry waits for what is unread

The argument above holds only while the lag is at most 5 s. Ending a live holder's lease is worse than keeping a dead one's, so that limit now gives way, but only on evidence.
Each replica reports how long clients' input has waited. If that input came while most replicas were saturated, expiry lags by twice the longest wait, up to 30 s.
A fixed longer lag would cost as much on every busy cluster. This costs nothing until input waits for 2.5 s, and a slow minority alone never causes it.
The factor of two and the 30 s are judgements, and no others were tried.

Timing the poller's rounds was considered first. But a native connection leaves the poller when a read ends amid a frame, which is just when it has a backlog, and a socket that is
always full would look unread for ever. So package `unread` asks the kernel: twice a second it marks how much 16 random sockets have received, and sees when all but two have been read that far.
The simulator has no sockets, and uses the true age of its queue.

| Simulated writes a second | Seeds that lost leases before | After |
|---|---|---|
| 60,000 | 2 of 18 | 0 of 40 |
| 150,000 | 2 of 2 | 0 of 40 |

Those runs last 20 s, so a lag could merely hide losses. Four seeds each of 60 s, at 60,000, 150,000 and 300,000, lost none either.

Three real replicas of 0.05 core had 300 of etcd's clients as writers, set to 16,000 writes a second, on a machine with a load average of about 90. The three programs ran side by side, three times.

| Leases lost of 300 | e153f93 | With sets and true ticks | With this fix |
|---|---|---|---|
| The writers renew on their own connections, and never give up | 125, 276, 209 | 249, 294, 280 | 0, 0, 0 |
| Other clients use `KeepAlive` | 217, 84, 266 | 62, 288, 156 | 91, 135, 147 |

So the first case had become worse since e153f93, probably because slow commits no longer slow the clock.

**Cost.** Clients that can saturate a majority, and keep a fifth or so of one replica's connections unread, can keep a dead holder's lock for 30 s, where it was 5 s.
In the first row the three programs answered 187 to 7,129, 12 to 4,734 and 834 to 3,139 writes, which is too noisy to show a cost.

**Still open.** The second row, where every lost lease is matched by a holder that gave up. `KeepAlive` gives up after a TTL with no answer, and no lag helps a holder that has stopped. That needs renewals to be *answered* sooner.
`scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease` now requires that no lease expires, and expects to find such gaps between answers: 1,490 of its 1,500 leases have one.

**Test.** Also `replica.TestExpiryWaitsForWhatAFollowerHasNotRead`, and those of package `unread`.

## Fourth fix: the client holds back, and the third is undone

The third fix weakened promise 6 for everyone, and did nothing for `KeepAlive`, which gives up before a lag of over 5 s can matter. It was removed, with package `unread`. That lost leases, so [it is back](b561-unread-renewals-lost.md), beside this fix.

What was added is what the first attempts lacked: a way for this module's client to tell a replica that does not read from a slow disk. A connection with four calls unanswered, and no prompt answer for 200 ms, gets a probe,
which is echoed as soon as it is read. Once a probe is 200 ms late, writes go only on connections that have fewer calls or are seen to be read (`routing/reading.go`). They fail no sooner for that.

| Simulated, 150,000 writes a second, a lag of 5 s, three seeds | Lost of 1,500 | Answered a second, after the first 10 s |
|---|---|---|
| Each connection judged alone, by its own distance | 260, 230, 50 | 0, 0, 0 |
| One late probe casts doubt on all | 0, 0, 0 | 2,270, 2,230, 2,140 |
| The same after 50 ms | 0, 0, 0 | 3,220, 2,560, 2,710 |

The first failed because clients dial every other replica, and a new connection's first answer took seconds, which passed for distance. The last was not kept, since 50 ms is within an ordinary change of leader.

With the second, `scenario.TestNoisyVMs` failed seeds 1 and 2 of 13, where its parent failed none of 16. Seed 1 failed with no probes too, so a few bytes less in each report can tip it.
But seed 2 failed with only the client's change, and one slow replica did cast doubt on healthy connections. So doubt now spreads only while no connection at all is seen to be read.
Six seeds of each starved scenario then passed, as did seeds 2 to 6 of that test. Seed 1 failed in another way: a different replica led, and was replaced unprovoked in the last second of a fault. Nothing was done about that. It passed once [fan-out](../fan-out.md) had changed the run.

**Still open.** With either, 1,400 or more leases go a TTL without an answer. What is sent in the first half second, with 9,000 dials, takes these replicas over 6 s to read.

Nor does it help etcd's clients. On three real replicas of 0.05 core, with 16,000 writes offered a second, `KeepAlive` gave up 44, 264 and 0 of 300 leases in three runs on a crowded machine.
Beside the second, reading sockets with a backlog after the others lost 193. Beside the third, also resting the poller while swamped lost none, but the door then took hardly a call for seconds at a time.
The runs differ more than the designs do, so [neither was kept](../data/b57-rationed-reads.patch).

**Test.** `client.TestWritesWaitInTheClientOnlyWhileTheirReplicaDoesNotRead`. The scenarios are unchanged.

## What would close it

These were tried on `scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease`, with its one seed. The TTL is 8 s. None was kept.

| Change | Leases that `KeepAlive` would give up, of 1,500 | Longest gap between answers |
|---|---|---|
| None | 1,490 | 15.0 s |
| Probes after 100 ms, or 50, and not 200 | 1,470 and 1,430 | |
| After 50 ms and two unanswered calls; after 20 ms and one | 850; 0 | |
| No hedge to a connection that has four calls and has not been heard since | 1,450 | 13.4 s |
| No dial of a spare replica | 550 | 9.9 s |
| Both of those | 470 | 10.0 s |
| No hedges, and so no such dials | 0 | 6.6 s |
| [Renewals have a reader of their own](../data/b57-renewals-own-reader.patch) | 0 | 5.5 s |

So more than half of the wait comes from the client's own remedies, and most of that from its dials. But for the first moments a flood looks just like two frozen replicas, which those dials are for.
The last row is the design that would hold, and was built only in the simulator. On real sockets every holder would need a second connection at all times, since one that is dialled in the flood waits behind it.
That halves the workers that a relay can hold. Nor would it shorten the 30 s of promise 6, which is for etcd's clients, whose renewals share a TCP stream with their writes.

Two more changes to the client were tried on that test, and left all 1,490: no second dial beside one that is slow, and with that, no write once a probe is out and no connection is seen to be read.
[B1260](b1260-late-answers-end-keepalive.md) may have added to the losses of this module's client on real replicas. Those runs were not repeated.

One design is left that needs no second connection. The way *to* a client is free in a flood, so a replica could tell it unasked that no lease will end before some time. The leader would have to commit itself to that in the log. It was not built, and could not help etcd's clients.

## Fifth fix: the client stops at the first silence

The tries above looked for a quicker probe. None is needed: a late call is hedged after 8 ms and its first replica is pinged, and a replica responds to either as soon as it has read it.
So a connection that has ignored one for 8 ms more now gets only renewals, until anything at all comes from it. A slow disk is not mistaken for that, since its replica responds.
The calls that are held back wait in the client's [window](../backlogs.md), and are no longer all sent at the first answer.

| Change, added to those above it | Calls sent in the first second | Dials | Leases that `KeepAlive` would give up, of 1,500 |
|---|--:|--:|--:|
| None | 82,000 | about 9,000 | 1,490 |
| Silence holds calls back | 30,000 | 8,300 | 20 |
| No further spare while the first has led to no prompt answer | 30,000 | 7,700 | 10 |
| The same for any further dial, and no evidence from a marked answer | 30,000 | 3,700 | 0 |

Every connection is sent a notice each second, which these replicas could hardly afford, so the dials mattered for longer than their own cost. Hedges were then still half of what was sent, because waiting calls earned them. Now only calls that are sent do.

That last rule first also followed a dial that had connected at once. Clients with three late replicas then kept them for 5 s, and `TestAFaultOnSomeLinksIsLeftBehind` failed one case on 3 seeds of 10. It now needs a dial that took over a second.

This closes the bug for this module's client. etcd's clients cannot hold back, and lose their leases in such a flood as they do with etcd. They were not run again.

**Test.** `scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease` now requires that no lease goes a TTL unanswered, on three seeds.
