# B2300: a transaction was reported as refused, and was applied

**Found by** an independent check of clients' records, on real processes. While the replicas' `--max-txn-ops` differed, and syncs took 40 ms, 42 of 99 transactions that Steadyhand's client reported as having "too many operations" had been applied. Through a relay it was 63 of 127.

**Cause.** A replica checks its own limits before anything is logged, and calls the answer final. A hedge was refused so while the first copy was on its way through the log.
The client, the relay and `forward` each had a list of the errors that speak for only one copy, and this error was on neither of the first two. Nor were a full disk, the guard of an open port, the refusal to grow, or a command that needs a newer cluster version.

**Fix.** The lists are gone. A frontend marks an error as `conclusive` if it is the write's own result from the log, which every copy gets. Any other error ends a write only if no other copy can have run (`routing.RetryState.Judge`).
Otherwise the sender waits for the copies that are out, and if none brings the result, the outcome is unknown. So a refusal that is added later is safe without anybody thinking of hedges.

Two other designs were considered.

- A list of the errors that only running gives, as `forward` had. "Permission denied" and "no space" can be either, so they would always wait for a silent replica. That was [B1406](b1046-hedged-error-waits.md), which the mark ends too.
- A mark on the refusals instead. Then a new client would behave as before with an old replica, but an old relay would drop the mark, and a forgotten mark would be a wrong answer.

**Cost.** Two bytes on a failed write's answer. A write that every replica would refuse, such as a malformed one, waits for its first copy if that is at a silent replica, and its outcome is then unknown.
So is that of a refused write that its program has named, since an earlier attempt may exist. Replicas and relays of 0.6.0 set no mark, so with them a write's real error is treated in the same way.

**Tests.** `wholenode.TestATransactionThatIsReportedAsRefusedWasNotApplied`, and `TestOneCopysErrorDoesNotSpeakForAnother` in `client` and `relay`, fail without the rule. `wholenode.TestTheLogsErrorDoesNotWaitForASilentReplica` fails without the mark.
