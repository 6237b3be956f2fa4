# B2363: in a full store, a dead server's waiter blocked a lock, and heartbeats used up the reserve

**Who found it.** Two independent tests, one of clients' records and one of a shared cluster.

**How it showed.** One put had been refused for space, and a waiter's replica was restarted. The waiter's key stayed first in line for as long as its lease was renewed.
Separately, ten workers rewrote status keys of 16 and 200 bytes by turns. After 2,800 puts they held all of their user's share of the reserve, and its locks were refused.

**Causes.** Evictions stopped under any alarm or at the store's limit, so that a waiter which was only held up could put its key back. That rule was older than the reserve, which takes such a key.
And each enlargement of a key was added to its charge, while shrinking returned nothing.

**Fix.** Evictions stop only while the reserve is closed too: under an operator's alarm, or with full disks. Only the leader's choice changes, so that needs no cluster version.
From version 5, a key's charge never exceeds 200 bytes plus its largest size. Growing back to that is free, even when its user's share is used up. A key that keeps its lease by `ignore_lease` may draw too, as `Proclaim` without a lease needs.

**What was not chosen.** Shrinking could have returned part of the charge. The user's next lock could then take that room, and the next heartbeat would fail.

**Cost.** A live waiter that misses its turn for 3 s, and whose user has no share left, now fails with "database space exceeded" when it puts its key back. Before, it held up its line.

**Tests.** `store.TestAFullStoreEvictsAKeyAndTakesItBack` and `store.TestAKeyIsChargedToTheReserveOnlyForItsLargestSize`.
