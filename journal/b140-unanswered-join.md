# B140: a Lock whose write ran, but timed out, left its key in the line (partly open)

**Found by** reading the code that mended [B11](b11-late-join.md).

**How it showed.** Two of three replicas were paused for over 7 s while 64 callers took locks. About 20 of the calls that failed held their locks afterwards, at a replica or through a relay.

**Cause.** A call withdraws only the write whose revision it has been told, and a replica stopped waiting for a write after 7 s. An unanswered write looks just like that of a retry, which may hold the lock
by now, so to delete the key could give the lock to two.

**Fix.** Such a write is seen through (`service.Call.Lasting`). Once it may have run, the replica or relay that lent its identity waits for its outcome for five minutes. The call itself fails after 10 s, and its key is withdrawn when the outcome comes.
In the same outage no key is left now. A call that brought no lease revokes the one that it was granted, which removes the key, or stops a write that has yet to run.

**Still open.** With the caller's own lease the key stays if the outcome never comes: the replica or relay stops first, the relay loses every replica, or five minutes pass. It goes when the caller asks again, or its lease ends. etcd leaves the key after any such timeout.
A request identity for each write would let another try to ask, but needs a session for each call, which would crowd out other clients'. A mark in the lease fails when one lease serves several locks. Neither was built.

**Cost.** In an outage such a call fails after 10 s, where it took 7, and its write keeps its room at the door until it is answered.

**Test.** `steadyhand.TestLockCallsThatFailInAnOutageLeaveNoKeys` and `TestALockCallWithoutALeaseWhoseWriteTimesOutLeavesNoKey`, which fail without the fix. The first was also run through a relay, by hand.
`TestALockCallWithALeaseWhoseWriteTimesOutLeavesNoKey` withholds the outcome for good, and is expected to fail.
