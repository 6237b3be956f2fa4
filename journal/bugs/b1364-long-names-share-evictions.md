# B1364: deleting one line failed a waiter of another with a long name

**Found by** an independent test of locks. It came with the last change to [B140](b140-unanswered-join.md#a-turn-is-claimed-in-the-log)'s evictions, which had accepted it as a cost.

**How it showed.** Two locks' names shared their first 256 bytes. A waiter for one was evicted, and a client deleted the other's line by prefix. The waiter got "mutex: session is expired", though its lease lived: 4 of 4.

**Cause.** The record of an eviction held only the prefix and the hash of a long key, so a range cancelled every record with its bound's prefix.

**Fix.** A record holds the whole key, and the hashing is gone. Records were already charged by length.
They can exceed [their limit](b1361-evictions-forgotten.md) by one key, which the limit on a request bounds. To refuse a key that does not fit would need a second rule, to keep ticks from naming it for ever.

**Cost.** Keys of over 264 bytes use up the limit sooner: 14 of 300 KiB do. No key of any line is then evicted until one of those is unlocked or loses its lease. State format 12, which is unreleased, changed for long keys.

**Tests.** `store.TestWhateverWouldHaveDeletedAKeyCancelsItsEviction` has three cases that fail without the fix. `store.TestEvictionsExceedTheirLimitByOneKeyAtMost` checks the bound, and that ticks then name no key.
