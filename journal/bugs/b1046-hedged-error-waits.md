# B1046: a hedged write whose result was an error waited for the slow replica

**Found by** [an independent test of hedged writes](../core-check.md), once. A put with a missing lease timed out, though a peer had answered it.

**Cause.** Some refusals are not kept, such as that of a token, and the other copy may then still run. So no error was believed until both copies had ended with it.

**Fix.** An error that comes only from running the write settles it, as a success does: a lease that is missing, taken or too long, a missing key, or a revision that is compacted or still to come.

**B1406, fixed later.** "Permission denied" and "database space exceeded" can each be a result or a refusal, and the answer did not say which, so such a write still waited for both copies. Since [B2300](b2300-one-replicas-refusal.md) it does say, and the list of errors is gone.

**Test.** `forward.TestAHedgedWriteThatRanAndFailedDoesNotWaitForTheReplica` fails without the fix. It was not staged on real replicas.
`TestAWriteThatALaggingReplicaHasTakenIsHedgedUnderOneIdentity` had one copy find its lease missing and the other succeed, which the store never allows. Its error is now a refused token, which can end so.
