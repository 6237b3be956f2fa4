# B11: a Lock or Campaign that had timed out landed late, and undid its retry

**Found by** independent tests of the etcd API and of recorded histories.

**How it showed.** A call timed out at a follower that was cut off, and was repeated elsewhere. When the follower returned, a Proclaim was undone, or the waiting
retry failed with "session is expired" while its lease lived: 10 of 10.

**Cause.** The call's first write was unconditional, and was seen through after its caller had left. Being the latest, it then entitled the call to withdraw the key.

**Fix.** A call first reads the key, and writes only if its caller is still there and the key is still as it was. A late write therefore does nothing, and gives no right to withdraw.
If the key has changed and the caller still waits, the call tries again, but keeps a value that was given to the key meanwhile.

Withdrawing only a key that the call created was rejected: a retry that timed out in its turn would then block the line for as long as its lease lived.

A deleted key leaves etcd's comparisons nothing to go by, so a write that was held up until the retry had both locked and unlocked created the key again. The store now has a comparison for that, `api.UnchangedSince`,
which looks at the history. If that has been compacted since the call's read, it fails, and the call reads again. After four such writes the call does without it, so that a very short history cannot keep everyone from a lock.

A request that is itself delayed, while its caller seems to wait, cannot be told from a new one. etcd's own Lock has no guard against a late write.

**Cost.** One more linearizable read for each Lock and Campaign. The comparison holds only for entries of edition 2 (`version.Rules`), and a relay must be upgraded to use it.

**Test.** `steadyhand.TestALateLockCallDoesNotEvictItsRetry`, and the first two cases of `TestALateCampaignCannotUndoItsRetry`. All fail without the fix.
`TestAnAbandonedLockCallCannotUndoItsRetry` knew a withdrawal by its having a condition, and now knows it by its delete. Its checks are the same.
`TestALateLockCallDoesNotReviveAKeyThatWasUnlocked` fails without the new comparison, which `store.TestUnchangedSinceSeesEveryDeletionInTheHistory` checks.
