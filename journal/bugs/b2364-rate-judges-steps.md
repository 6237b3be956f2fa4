# B2364: a user's rate was applied to the steps inside a call

**Who found it.** Two independent tests, one of clients' records and one of a shared cluster.

**How it showed.** While its user's other clients went over the rate, a waiter could not claim its turn within 3 s, and was evicted (30 of 30). Observe ended with "quota exceeded" at a change of leader.
At 80 calls a second of 100, one Lock or Unlock in thirteen was refused.

**Cause.** The throttle sees commands, and those services make several for one call. By the code, RangeStream could fail half-way too, and a read that waited for room was charged again.

**Fix.** The first command of such a call pays. Once it has had a final answer, the server marks the later ones as paid, in the call's context, where no header can reach. A relay passes the mark on in its request.

The hard case is a sidecar. It runs the Lock service, but to a replica it is any client, so its mark proves nothing.

| Option | Why not, or why |
|---|---|
| Believe every mark | Any client could escape its rate. |
| Believe only trusted relays | A sidecar's waiter would still lose its place. |
| Recognise steps by their form alone | An ordinary etcd client could send that form. |
| Sign a receipt for the first step | It could be shown any number of times, at every replica. |
| Let each paid call earn a few steps | A waiter's next step may come hours later, at another replica. |
| **Take the mark as a claim, check the form, and bound the number** | A liar gets what real Locks at its rate would. |

So a claimed step must concern one line of a lock. The write that joins is free once for each opening read that the same replica has charged. A waiter's and an observer's steps have a schedule of their own, at four times the rate at each replica. Whatever fails is charged as usual.
Observe also repeats a later read that is refused for load, as a waiter does.

**Cost.** A client that forges frames gets that allowance: reads of a line's head, and deletes and rewrites of keys that are named like a lock's. Through an untrusted relay a Lock counts twice if it brings no lease, or if its first two steps go to different replicas. RangeStream's chunks still count there, since they can read anything.

**Tests.** `wholenode.TestALockCountsAsOneCall` and `wholenode.TestAWaiterAndAnObserverDoNotFeelTheirUsersRate`, each at a replica, a relay and a sidecar, `native.TestOnlyATrustedRelayCanVouchForAStep` and `throttle.TestAClaimToBeAStepGetsNoMoreThanALockWould`.
