# B1063: a lease with 13 to 32 keys got no reprieve behind a frozen relay

**Found by** an independent test of relays and forwarding.

**How it showed.** A user who is not root renewed leases of 4 s through a relay, which was then frozen. Those with 15 or 20 keys ended after 5 s, and the others after 9.9 s.

**Cause.** Such a lease is too costly to check in a set, so the relay renews it alone, under the session that it lends that user. The store knows a relay's leases by the session in their stamps, and that was not the session of its sets.

**Fix.** A stamp keeps only 40 bits of a session. So each user gets a session for lone renewals that has the same stamp as the sets' (`lease.SiblingSession`), and all share one sequence.
The sets' own session would not do, since a command opens it for one user. No replicated rule changes.

**Cost.** A session, and an entry in a map at the relay, for each user with such leases.

**Test.** `relay.TestALeaseThatIsRenewedAloneStillCountsAsTheRelays` fails without the fix. On real processes all seven sizes now last 9.9 s.
