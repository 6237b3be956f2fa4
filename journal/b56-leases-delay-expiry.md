# B56: a crowd of leases kept an abandoned lock

**Found by** an independent test of hostile clients.

**How it showed.** A user with no permission granted three million leases that ran out in the same second. Another user's abandoned lock of 3 s was freed after 43 s.

**Cause.** Leases ended strictly by deadline, 750 a tick, with at least 10 ms between ticks. One client can grant faster than that.

**Fix.** Of the leases that have run out, those with keys end first, from an index of their own. The lock is now freed after 4.0 s. And once expiry is a second behind,
each tick follows the last without the pause.

A user who may write could still give every lease a key, or keep a large delete under way, during which replicas may differ on which leases have keys. So a lease now records who granted it.
When more have run out than a tick can end, or one has waited a second, the usual order takes turns with each such user's latest lease, and with the latest of all. A crowd therefore delays no other user.
Nor does it delay a lease of the same user, or of nobody while authentication is off, that runs out after it.

**Still open.** A lease with keys that runs out amid a crowd of such leases still waits with it, if both have one user or authentication is off. Nothing in the log tells them apart.

**Cost.** A renewal updates up to three trees, where it updated one, and a lease has 8 more bytes in each. In a backlog, leases do not end in the order of their deadlines. It changes what a logged command does, so keys come first only in entries
of edition 1 (`version.Rules`), and turns only in edition 2. The state's format is 9.

**Test.** `store.TestLeasesWithoutKeysDoNotDelayTheEndOfALock`, `TestLeasesWithKeysDoNotDelayTheEndOfALock` and `TestOneUsersLeasesDoNotDelayTheEndOfAnothersLock`. All fail without the fix. `TestALockAmidLeasesWithKeysEndsInTime` is expected to fail.
