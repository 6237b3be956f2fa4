# B166: A receipt let an expired token begin new reads

**Found by** a review of the fixes for [B55](b55-receipts.md) and [B128](b128-receipts-lapse.md).

**How it showed.** A client that spoke the native protocol took a receipt while its token was valid. Once that had expired, it could still read any key that its user might,
and delete any key of the form `NAME/LEASE`, for as long as it renewed the receipt. Only what was under way at the expiry should go on.

**Cause.** A receipt named a token, and not the call that was to outlive it.

**Fix.** A receipt has a *scope* under its seal, which can be chosen only while the token is valid, and which a renewal keeps. It allows watches, as an open stream does, and the later steps of one call:

| Call | Scope | Allows |
|---|---|---|
| Lock, Campaign | its key | seeing who is ahead, without values; deleting that key, or writing it again unchanged |
| Observe | its line | reading the head of that line |
| RangeStream | its revision, which must have been reached | reading at that revision |
| LeaseKeepAlive, since [B193](b193-renewals-end-at-relay.md) | renewals | renewing leases |

A relay keeps a scope's receipt only while its call lasts, and other calls ask for none.

A replica cannot tell a relay from any other client, so whoever holds a valid token can still have these, as by making those calls at a replica and keeping them open.
Unlike such calls, they survive a lost connection, for up to a minute. B55 needs that.

**Cost.** Protocol: one field each in `Request` and `WatchControl`. A relay renews one receipt for each call that outlives its token, every 10 s. It must be upgraded with the replicas, or those calls
fail once their token expires. A RangeStream that begins within about 300 ms of the expiry may fail as a new call would.

**Test.** `relay.TestAnExpiredTokenFinishesARangeStreamAndBeginsNoRead`, which fails without the fix; `native.TestAnExpiredTokenGetsNoReceiptForAnotherScope` and `TestNoReceiptIsGivenForAFutureRevision`.
`native.TestAReceiptServesOnlyWhatOutlivesAToken` required any read to be believed. It now tries each command under each kind of scope, and keeps its refusals.
