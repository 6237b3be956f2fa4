# B193: through a relay, a lease was lost when its holder's token expired

**Found by** an independent test of the clients.

**How it showed.** Node's `etcd3` had a password, held a lease through a relay, and made no other call. When its token expired, the stream of renewals ended with "invalid auth token".
That client logs in again only after a unary call is refused, so it reopened the stream with the same token until the lease had gone. At a replica it kept the lease.

**Cause.** A relay sends each renewal on as a command of its own, and the voter checked the token's expiry each time. Receipts ([B55](b55-receipts.md), [B166](b166-receipts-too-wide.md)) did not cover renewals.

**Fix.** Renewals have a scope of their own. A relay keeps that receipt while a stream that was opened with the token lasts. It allows what an open stream at a replica does: to renew leases whose keys the user may write.
A new stream with the expired token is refused, and a revoked token still ends an open one. On real processes a stream over JSON was still answered 76 s after its login, with tokens of 3 s.

As at a replica, a client that loses its connection after the expiry must log in again, which Node's does not do for a stream.

**Cost.** A relay renews two receipts every 10 s for each token that such streams outlive. Replicas of an earlier version refuse the renewals, as before.

**Test.** `relay.TestAStreamOfRenewalsOutlivesItsToken`, which fails without the fix. `native.TestAReceiptServesOnlyWhatOutlivesAToken` has more rows, for the new scope.
