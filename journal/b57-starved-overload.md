# B57: an overload of starved replicas costs leases (still open)

**Found by** an independent test of the admitted limits.

**How it showed.** Five replicas with 0.1 core each were offered 15,000 writes a second. Of 1,500 clients that only renewed, 821 to 1,500 lost their leases (four runs).
With etcd's client and three replicas, up to 292 of 300 did. etcd loses them all. After one TTL without an answer, KeepAlive gives up.

**Cause.** There were five.

1. Every client found its replicas slow and dialled others, 68,000 times or more in 40 s.
2. So little was answered that admission took the overload for a stall, and refused nothing. Nor could equal shares help, with more clients than answers. So no client was told to stop.
3. A crowd of new connections took all the processor time.
4. A renewal over gRPC waited while 64 KiB was read from each of hundreds of writers, which by arithmetic took 20 s.
5. Equally starved replicas convicted each other by turns, and sent etcd's clients away each time.

**Fix.** A Go client pays for further dials with prompt answers ([routing.md](../docs/routing.md)). With only that, 25 to 1,370 leases were lost.
Now a door with a crowd of callers, whose renewals are late while most replicas are saturated is [swamped](../docs/overload.md#more-load-than-the-cluster-can-answer): it refuses nearly all else, asks for 3 s of quiet, and keeps etcd's clients.
Only what peers have said in the last 2 s counts towards that. The gRPC server reads less from each connection when a round is slow, unless the others are better off.
The first version also accepted connections slowly ([B212](b212-paced-accepts.md)), and needed no crowd ([B211](b211-swamp-bystanders.md)). Nothing is now done about the third cause.

With that version our client lost one lease of 1,500 in one run of six, on a crowded machine, and none in the others. etcd's lost none of 300 in four runs. The refusals alone left 67 and 292.
Since B211 and B212, our client has lost none in seven runs. etcd's lost 5, 53 and 168 of 300 in three runs of eleven, on a crowded machine, and none in the others.
The first version lost none in three more runs there, so those fixes may have cost something. Which part is not known.

**Still open.** Refusals come from the door, so they cannot help once clients send more than a replica can read: the door then sees no queue. In the simulator, where the same clients write and renew,
that is so at 25,000 writes a second (90 leases lost, against 230 before) and at 60,000 (nearly all). Reading such connections less would hold up their own renewals, and a relay's.

**Cost.** A client that makes no calls, or gets no prompt answer, can move four times and then once in 30 s. If all its replicas are silent or leaderless it dials every 5 s.
A swamped cluster answers fewer writes than one that just copes (3,300 a second against 4,650, of 8,000 offered in the simulator), and refused clients stay away for up to 4.5 s after the overload has ended.

**Test.** `routing.TestAnOverloadOfAllCausesNoStormOfDials`, `scenario.TestStarvedReplicasGoOnAnsweringUnderOverload`, `admission.TestASwampedDoorTakesRenewalsAndLittleElse`, `poll.TestASlowPollerTakesLessFromEachSocket`,
`health.TestOnlyRecentWordCountsTowardsASaturatedQuorum`, and two cases in `TestTheRemedyFitsTheTrouble`. `scenario.TestAnOverloadOfStarvedReplicasCostsNoLease` shows the rest, and is expected to fail.
