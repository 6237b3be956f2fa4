# B301: a keys-only range gave every key lease 0

**How it showed.** Vitess lists keys without values, and knows a lock by its lease, so it saw none held.

**Cause.** It was copied on purpose, as one of etcd's oddities, because the differential tests demanded it. It is a regression in etcd 3.7.4. Agreeing with one version of etcd does not make an answer right.

**Fix.** Every range gives the lease. A write's result is kept for retries, and so is state: entries before edition 3 still replay without it.
The differential tests now ask etcd for whole keys and remove the values, so they compare the leases too. Masking the field would have tested less.

**Test.** `store.TestAKeysOnlyRangeGivesLeases`.
