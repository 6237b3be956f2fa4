# B208: through a relay, a Lock whose token expired in an outage failed and kept the lock

**Found by** an independent test of the fix for [B140](b140-unanswered-join.md).

**How it showed.** Two of three replicas were paused for 12 s, while 64 callers took locks through a relay and their token expired. Up to 37 of 51 calls that failed held their locks afterwards.

**Cause.** The relay learns a write's outcome by sending it again. No receipt lets an expired token join a line, so those copies were refused, and nothing was withdrawn.

**Fix.** From a second before the expiry, a further copy of a join is an *inquiry* (`relay/inquiry.go`): a transaction under the same identity that a receipt allows, and that changes nothing. If the join has run, it gets the kept result,
and the key is withdrawn as usual. If not, it takes the identity, so that the join never runs, and the call is told that its token is invalid. To let a receipt cover the join itself would have let an expired token write new values.

Of the same kind: a call that brought no lease could not revoke the one that it was granted, and left its key for 60 s (5 of 50). It now also withdraws the key when the outcome comes.

No key was left with the two paused for 12 s or 35 s, with them killed, or with all three paused.

**Limits.** If a replica's clock is over a second ahead of the relay's, a copy can still be refused. The key is then withdrawn by its [ticket](b140-unanswered-join.md#tickets).

**Cost.** A join that has to be repeated in its token's last second may fail with "invalid auth token", unapplied. No change of protocol.

**Test.** `relay.TestTheOutcomeOfAJoinIsLearnedAfterItsTokenHasExpired` and `steadyhand.TestALockCallThatMayNotRevokeItsLeaseWithdrawsItsLateKey`. Both fail without the fix.
