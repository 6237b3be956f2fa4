# B152: skipping the revocation of an empty lease lost a later put

**Found by** an independent test of the fix for [B146](b146-skip-unchecked.md). `db2dd87` does the same.

**How it showed.** Lease 7 was granted for 8 s, revoked while it had no keys, and granted again for 600 s, and a key was put under it. After a restart with the revocation skipped,
the lease had 8 s, and the key soon went. Nothing was refused or logged.

**Cause.** On replay the second grant fails, and the put joins the old lease. No revision shifts, and the checks of a skip followed revisions, keys and users, but not leases.

**Fix.** The rule for users now holds for every command that is not a write of keys: if it had run, and a write followed, its skip is refused. Renewals that still work do not count.

**Cost.** See B146.

**Test.** `store.TestASkipOfARevocationIsRefusedIfTheLeaseWasGrantedAgain`, which fails without the fix.
