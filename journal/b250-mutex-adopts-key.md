# B250: a failed Lock call can release a lock that a Mutex has taken with the same lease (open)

**Found by** reading the code, while weighing a longer limit for [B140](b140-unanswered-join.md).

**How it showed.** A Lock waited at a follower that was then cut off, and was given up. Its caller took the lock at another replica, with `concurrency.Mutex` and the same lease. When the follower returned, after 3 s or 26 s,
the holder's key was deleted, and another client got the lock. It was the same at `db2dd87` and on etcd 3.7.4, in one run of each. A caller that repeated Lock instead kept its lock, except on etcd.

**Cause.** A failed call withdraws its key unless another call has written it since. The package takes a key that it finds without writing it, so the withdrawal still goes through.

**Why it is open.** The keys, and so every comparison, are the same whether or not a Mutex has taken the key. These were weighed, and none was built:

- Never withdraw a key that has reached the head of its line. A caller that has left would then hold the lock for as long as its lease lived, which is [B95](b95-lock-ghosts.md) and B140 again, and needs no mixing of the two ways.
- Have the store know the package's transaction, and write the key for it. A transaction that only reads on etcd would then raise the revision and send an event. A hidden mark instead needs a new format of the state, and rests on the shape of one library's requests.

**Cost.** Two hold the lock, and the first is not told. `If(mutex.IsOwner())` does refuse its writes. A caller avoids this by repeating the call at the service, or by taking a new lease.

**Test.** `steadyhand.TestAnAbandonedLockCallCannotReleaseAMutexWithItsLease`, which is expected to fail.
