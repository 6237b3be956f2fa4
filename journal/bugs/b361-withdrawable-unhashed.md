# B361: the state's hash left out the withdrawable keys

**Found by** reading. The set that [B250](b250-mutex-adopts-key.md) added kept a hash, which nothing read. No wrong answer came of it, but a replica, copy or backup
with another set would have passed every comparison until a withdrawal went two ways.

**Fix.** The set's hash is added to the state's. An empty set adds nothing, so the hashes in older releases' files still match.

**Test.** `store.TestStatesThatDifferInAWithdrawableKeyDifferInHash`, which fails without the fix.
