# B76: deletes of middling size were refused

**Found by** an independent test of storage.

**How it showed.** With `--max-write-keys 1000`, plain deletes of 1,001 to 4,096 keys were refused, and larger ones ran.

**Cause.** Only a delete of more than a slice was exempt from the limit.

**Fix.** One that is over the limit takes the same path, as a single slice.

**Cost.** It changes what a logged command does, so it holds only for entries of edition 1 (`version.Rules`).

**Test.** `store.TestAPlainDeleteOfAnySizeRunsUnderALowLimitOnKeys`.
