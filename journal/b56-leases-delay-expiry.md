# B56: a crowd of leases kept an abandoned lock (partly open)

**Found by** an independent test of hostile clients.

**How it showed.** A user with no permission granted three million leases that ran out in the same second. Another user's abandoned lock of 3 s was freed after 43 s.

**Cause.** Leases ended strictly by deadline, 750 a tick, with at least 10 ms between ticks. One client can grant faster than that.

**Fix.** Of the leases that have run out, those with keys end first, from an index of their own. The lock is now freed after 4.0 s. And once expiry is a second behind,
each tick follows the last without the pause.

**Still open.** A user who may write can give every lease a key, or keep a large delete under way, during which replicas may differ on which leases have keys and the old order holds.
Each such lease is a revision of its own, so the delay then still grows with the crowd. Ending more in each tick would stall other clients instead. Ordering by TTL fails against a crowd with the victim's TTL.
What is left to try is to record who granted each lease, and let users take turns.

**Cost.** Renewing a lease that has keys updates two trees, where it updated one. It changes what a logged command does, so it holds only for entries of edition 1 (`version.Rules`).

**Test.** `store.TestLeasesWithoutKeysDoNotDelayTheEndOfALock`. `store.TestLeasesWithKeysDoNotDelayTheEndOfALock` is expected to fail.
