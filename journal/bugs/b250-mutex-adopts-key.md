# B250: a failed Lock call can release a lock that a Mutex has taken with the same lease

**Found by** reading the code, while weighing a longer limit for [B140](b140-unanswered-join.md).

**How it showed.** A Lock waited at a follower that was then cut off, and was given up. Its caller took the lock at another replica, with `concurrency.Mutex` and the same lease. When the follower returned, after 3 s or 26 s,
the holder's key was deleted, and another client got the lock. It was the same at `db2dd87` and on etcd 3.7.4, in one run of each. A caller that repeated Lock instead kept its lock, except on etcd.

**Cause.** A failed call withdraws its key unless another call has written it since. The package takes a key that it finds without writing it, so the withdrawal still goes through.

**A fix was built, and undone.** The keys, and so every comparison, are the same whether or not a Mutex has taken the key. So a replica was made to know the package's transaction, and to add to it a hidden write of the key that it finds.
That met its aim: in an independent soak that mixed the two ways amid pauses, none of 6,239 holders lost its key, where 1,330 of 7,712 had. But it caused three other bugs:

- For every user of the package, with no fault, locking or campaigning again raised the revision and sent watchers an event, where etcd only reads.
- A Mutex's abandoned transaction, if served late, stopped the withdrawal of a Lock call that then failed. That key took the lock in 12 rounds of 15, against none before.
- Beside an older replica, 95 of 56,927 such transactions got a response that they had not asked for, and a stale revision.

The first is of the fix's essence, and gives plain programs answers that etcd does not, to spare a rare one a fault that etcd has too. A Lock that is served late ([B215](b215-delayed-lock-request.md)) could also still release the Mutex.

These were weighed, and not built:

- Never withdraw a key that has reached the head of its line. A caller that has left would then hold the lock for as long as its lease lived, which is [B95](b95-lock-ghosts.md) and B140 again, and needs no mixing of the two ways.
- Let a withdrawal lapse after a short time. A Mutex can come sooner than any limit, and a replica that is cut off cannot tell when its caller left.
- A hidden mark on the key, in place of a write. It needs a new format of the state, and would leave the second bug above.

**The fix is that mark after all.** Two holders are a wrong answer, and a key that stays until its lease ends is not. The store has a set of the keys that the service created. Any other transaction that names
one in a put, in a branch taken or not, takes it out of the set, with no revision or event. A withdrawal needs its key to be in the set.

- The opposite set, of keys that were adopted, would nearly always be empty. But it misses a Mutex that *created* its key, which a late Lock call then writes and withdraws.
- A bit in the key's record would need no set. But records never change, which is what lets a checkpoint or a copy send only the new ones.
- A mark in the lease would confuse the locks of a lease that serves several.

The set is ordered by key, so that a range that is deleted in slices leaves it at one index on every replica. It holds only a key's first 256 bytes, since no budget counts them.

**Cost.** A caller that mixes the two ways with one lease can leave a key behind until that lease ends. While the service has any key, each put of a transaction costs one more lookup of its key. That was not timed.

**Test.** `steadyhand.TestAnAbandonedLockCallCannotReleaseAMutexWithItsLease`, which failed before, and `store.TestOnlyAKeyThatTheServiceAloneHasUsedIsWithdrawable`.
