# B250: a failed Lock call could release a lock that a Mutex had taken with the same lease (partly open)

**Found by** reading the code, while weighing a longer limit for [B140](b140-unanswered-join.md).

**How it showed.** A Lock waited at a follower that was then cut off, and was given up. Its caller took the lock at another replica, with `concurrency.Mutex` and the same lease. When the follower returned, after 3 s or 26 s,
the holder's key was deleted, and another client got the lock. It was the same at `db2dd87` and on etcd 3.7.4, in one run of each. A caller that repeated Lock instead kept its lock, except on etcd.

**Cause.** A failed call withdraws its key unless another call has written it since. The package takes a key that it finds without writing it, so the withdrawal still went through.

**Fix.** A replica knows the package's transaction: it creates `NAME/LEASE` with that lease, or else reads it (`store.ContendersKey`). Before that is logged, the replica adds a write of the key, unchanged, to its second branch,
and it leaves that write out of the response (`node/contenders.go`). So a Mutex or an Election stops an earlier withdrawal just as a repeated Lock does, however late that comes. When a key is withdrawn is as it was,
so no more keys are left ([B95](b95-lock-ghosts.md)). With the follower paused for 3 s, the holder lost its key in 3 runs of 3 before, and in none of 3 now.

These were weighed, and not built:

- Never withdraw a key that has reached the head of its line. A caller that has left would then hold the lock for as long as its lease lived, which is B95 and B140 again.
- Let a withdrawal lapse after a short time. A Mutex can come sooner than any limit, and a replica that is cut off cannot tell when its caller left.
- A hidden mark on the key, in place of a write. It needs a new format of the state.

**Still open.** A call that writes the key *after* the package has, while the key still waits, may withdraw it. That takes what [B215](b215-delayed-lock-request.md) takes: an abandoned request that is served late, through a proxy or
over HTTP/1.1, or a caller that really contends in both ways at once. A Mutex then gets "session is expired", unless its turn comes between that write and the withdrawal. In that case two hold the lock, and
`If(mutex.IsOwner())` refuses the first. An Election never looks at its key again, so by its code it would be told that it leads in either case. A new lease avoids all this.

To the late call, the package's key looks just like that of an earlier Lock, which it must withdraw (B11). It could spare such a key once that is at the head. But every retry that is given up in a fault
could then keep the lock for as long as its lease lived, and an Election would be no safer.

**Cost.** Where etcd only reads, the revision and the key's version rise, and watchers get an event with the same value. That happens when a session locks or campaigns again while its key is there, whether or not it uses the services,
and to any other transaction of that shape on such a key. The fix rests on the shape of one library's requests. No format or protocol changes, but an older replica does not add the write for its own clients.

**Test.** `steadyhand.TestAnAbandonedLockCallCannotReleaseAMutexWithItsLease` and `TestOnlyAContenderWritesTheKeyThatItFinds`, which fail without the fix.
`TestADelayedLockRequestCannotReleaseAMutexWithItsLease` shows what is open, and is expected to fail.
