# B250: a failed Lock call can release a lock that a Mutex has taken with the same lease (open)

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

**Cost.** Two hold the lock, and the first is not told. `If(mutex.IsOwner())` does refuse its writes. A caller avoids this by repeating the call at the service, or by taking a new lease.

**Test.** `steadyhand.TestAnAbandonedLockCallCannotReleaseAMutexWithItsLease`, which is expected to fail.
