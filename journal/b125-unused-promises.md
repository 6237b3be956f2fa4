# B125: room that was promised and never used failed or stalled other clients' writes

**Found by** an independent test of the fix for [B21](b21-response-bursts.md), which caused it.

**How it showed.** At 1 GiB, beside 300 tiny transactions of Kubernetes' kind, a delete of 5 MB with `prev_kv` was applied and ended with `DataLoss`, 20 times of 20. The transactions
ran at a quarter of their former rate. When a link died amid 300 puts of 100 KB, others' writes stood for 3 s.

**Cause.** Each such transaction, and each request of over 16 KiB, had room set aside for the largest value, 1.5 MB.

**Fix.** A transaction that writes only if it succeeds, and returns keys only if it fails, is promised nothing. If its response is large it has written nothing, so it is treated as a read.
A large request takes room only for itself. If it then proves to need a promise it goes to the head of the line, and one at a time may do without, so that such calls cannot wait for each other.
The response of a write that has run, over gRPC or JSON, may use an overdraft that is never promised.

What remains: writes with `prev_kv`, those that read in the branch that writes, and all writes that return keys over JSON or under an identity, still take a promise each. While those fill a party's
share, a write whose response is larger than the overdraft ends with `DataLoss`. `etcdapi.TestPromisesCostNoWriteAResponseOfAnySize` shows that. Dead uploads whose own sizes fill the share still stall their party's line for 3 s.

**Cost.** The overdraft is a quarter of the limit on messages, or 1.2% of the budget, and is not taken from any other part. In the tester's script the small transactions numbered 65,000, against 59,000 at db2dd87 (one run each, on a busy machine).

**Test.** `etcdapi.TestWritesWithSmallResponsesHoldRoomOnlyForTheirRequests`, `TestOnlyASwapThatFailedIsRunAgain` and `TestPromisesLeaveRoomForTheResponseOfAWriteThatHasRun` fail without the fix.
`TestABurstOfLargeMessagesIsWaitedOut` has a new case, of large requests that return keys.
