# B1361: after a relay's pause, waiters in a crowd were wrongly told that their leases had ended

**Found by** an independent test of locks. It came with [B140](b140-unanswered-join.md#a-turn-is-claimed-in-the-log)'s evictions.

**How it showed.** 5,000 callers waited at one relay for 5,000 locks, which came free while it was paused for 8 s. Afterwards 904 calls failed with "mutex: session is expired", though their leases lived.

**Cause.** The store remembered 4,096 evictions, and dropped the oldest for a new one. Its waiter then took the eviction for a client's delete.

**Fix.** A record goes only when its key would have: by a delete, or with its lease. Records are outside the quota, so they still need a limit. That is now 4 MiB, or about 40,000 keys of 40 bytes, or 13,000 of 256.
At the limit a key is not evicted. In the same case all 5,000 calls now get their locks.

**Cost.** At the limit, the key of a waiter whose server was killed holds up its line until it is unlocked or its lease ends, as on etcd and at `cae2f07e`.

**Test.** `store.TestNoEvictionIsForgottenToMakeRoomForAnother` fails if records are dropped. It replaces the test that a copy drops the same ones as its source, and checks that a copy stops evicting at the same key.
