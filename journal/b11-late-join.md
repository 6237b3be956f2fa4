# B11: a Lock or Campaign that had timed out landed late, and undid its retry

**Found by** independent tests of the etcd API and of recorded histories.

**How it showed.** A call timed out at a follower that was cut off, and was repeated elsewhere. When the follower returned, a Proclaim was undone, or the waiting
retry failed with "session is expired" while its lease lived: 10 of 10.

**Cause.** The call's first write was unconditional, and was seen through after its caller had left. Being the latest, it then entitled the call to withdraw the key.

**Fix.** A call first reads the key, and writes only if its caller is still there and the key is still as it was. A late write therefore does nothing, and gives no right to withdraw.
If the key has changed and the caller still waits, the call tries again, but keeps a value that was given to the key meanwhile.

Withdrawing only a key that the call created was rejected: a retry that timed out in its turn would then block the line for as long as its lease lived.

What remains: a deleted key leaves nothing to compare with. If a write is held up after its call's read, until the retry has both locked and unlocked, it creates the key again. The call
withdraws it as soon as it knows that its caller has gone. And a request that is itself delayed, while its caller seems to wait, cannot be told from a new one.

**Cost.** One more linearizable read for each Lock and Campaign.

**Test.** `steadyhand.TestALateLockCallDoesNotEvictItsRetry`, and the first two cases of `TestALateCampaignCannotUndoItsRetry`. All fail without the fix.
`TestAnAbandonedLockCallCannotUndoItsRetry` knew a withdrawal by its having a condition, and now knows it by its delete. Its checks are the same.
`TestALateLockCallDoesNotReviveAKeyThatWasUnlocked` shows what remains, and is expected to fail.
