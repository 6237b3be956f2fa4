# B125: room that was promised and never used failed or stalled other clients' writes

**Found by** an independent test of the fix for [B21](b21-response-bursts.md), which caused it.

**How it showed.** At 1 GiB, beside 300 tiny transactions of Kubernetes' kind, a delete of 5 MB with `prev_kv` was applied and ended with `DataLoss`, 20 times of 20. The transactions
ran at a quarter of their former rate. When a link died amid 300 puts of 100 KB, others' writes stood for 3 s.

**Cause.** Each such transaction, and each request of over 16 KiB, had room set aside for the largest value, 1.5 MB.

**Fix.** A transaction that writes only if it succeeds, and returns keys only if it fails, is promised nothing. If its response is large it has written nothing, so it is treated as a read.
A large request takes room only for itself. If it then proves to need a promise it goes to the head of the line, and one at a time may do without, so that such calls cannot wait for each other.
The response of a write that has run, over gRPC or JSON, may use an overdraft that is never promised.

That overdraft held only one or two large responses. Of 50 transactions that each returned 6 MB, over a link of 60 MB/s at 1 GiB, 31 ended with `DataLoss` over gRPC, and 39 over JSON. So a costly write now gets its turn only once
its response has room, in the overdraft or else in the limit (`transport.Reservation`; [B8](b08-refused-but-applied.md) has the door's part). None of the 50 loses its response now. A write that gets no turn in time ends with a timeout instead: up to 12 did over JSON, and at 20 MB/s, 18 over JSON and one over gRPC, none of which had run.

A response that nobody had asked room for still ended with `DataLoss`: at a relay, and if its write was not deferred. Room is now asked for those too ([B8](b08-refused-but-applied.md)). Of 200 transactions that each returned 6 MB through a relay,
114 ended so, and now none does. Of 400 that each returned 400 KB to a client that read nothing for 12 s, 30 ended so. Now those that find no room time out without having run.

Writes with `prev_kv`, those that read in the branch that writes, and all writes that return keys over JSON or under an identity, still take a promise each, so a party has about 25 under way at 1 GiB. A smaller promise
would leave more results without room, since one batch may return 512 KiB without being deferred. Dead uploads whose own sizes fill the share still stall their party's line for 3 s.

The room belongs to a copy of the write, and a write with a `steadyhand-request-id` may have two. A copy that had been cancelled always had room, so it ran the write while its repetition waited for room at another replica.
Of 50 deletes of 6 MB that were cancelled after 0.7 s and repeated, over 60 MB/s, 12 ended with `DataLoss`, in two runs of three. A cancelled copy now gets no turn ([B8](b08-refused-but-applied.md)), and a response that had no room set aside
asks for it as a costly write would, and so may be larger than the overdraft. None ended so in three runs. The 5 to 9 whose responses were already on their way when they were cancelled are told that their results are not kept, as before.

A copy can still find no room if another, whose caller was still waiting, ran the write. That one had the room for the response.

**Cost.** The overdraft is a quarter of the limit on messages, or 1.2% of the budget, and is not taken from any other part. In the script that first showed it the small transactions numbered 65,000, against 59,000 at db2dd87 (one run each, on a busy machine).
A write that waits for its turn keeps its promise, so beside that burst over JSON, a put with `prev_kv` from the same address waited for up to 7 s.

**Test.** `etcdapi.TestWritesWithSmallResponsesHoldRoomOnlyForTheirRequests`, `TestOnlyASwapThatFailedIsRunAgain` and `TestPromisesLeaveRoomForTheResponseOfAWriteThatHasRun` fail without the fix.
So does `TestCostlyWritesTakeTurnsAtRoomThatIsAllPromised`. `TestABurstOfLargeMessagesIsWaitedOut` has a new case, of large requests that return keys.
The backend of `TestPromisesCostNoWriteAResponseOfAnySize` now asks for room, as both real ones do for the copy that runs a write. B8 names the tests which show that.
That made the test weaker. Its earlier form is `TestPromisesCostNoWriteAResponseThatReservedNoRoom`, which fails without the last rule.
`TestAWriteWhoseResponseCannotBeHeldIsNotRepeated` required `DataLoss` of such a response beside an empty overdraft. It now fills that first.

**Cancelled writes.** Only one from etcd's client at a replica is sure not to run once its caller has gone. From this module's client, or through a relay, it may still run, as any write of unknown outcome may.
