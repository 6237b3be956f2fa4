# B140: a Lock whose write ran, but timed out, left its key in the line (partly open)

**Found by** reading the code that mended [B11](b11-late-join.md).

**How it showed.** Two of three replicas were paused for over 7 s while 64 callers took locks. About 20 of the calls that failed held their locks afterwards, at a replica or through a relay.

**Cause.** A call withdraws only the write whose revision it has been told, and a replica stopped waiting for a write after 7 s. An unanswered write looks just like that of a retry, which may hold the lock
by now, so to delete the key could give the lock to two.

**Fix.** Such a write is seen through (`service.Call.Lasting`). Once it may have run, the replica or relay that lent its identity waits for its outcome for five minutes. The call itself fails after 10 s, and its key is withdrawn when the outcome comes.
In the same outage no key is left now. A call that brought no lease revokes the one that it was granted, which removes the key, or stops a write that has yet to run.

A relay that had lost every replica still gave such a write up at once. It now keeps it for the same five minutes, and asks again when a replica is back, unless that has another history.
With its links cut for 15 s, 23 of 64 calls that failed had left their keys, and with every replica killed and restarted 36 of 63. Now none does, with users or without.

**Left by that fix.** With the caller's own lease the key stays if the outcome never comes. It goes when the caller asks again, or its lease ends.

- *The replica or relay stops first.* No fix is possible within etcd's API. Let it be killed just before it sends the answer, or just after. The others have the same log either way, and the client sends them nothing
  but renewals. In the second case it holds the lock, so they must keep the key in both. Having the answer logged only moves the moment. With one replica of three killed under 64 callers, 23 keys stayed. On etcd 3.7.4, 14 did.
- *Five minutes pass.* That limit is chosen: each such write keeps its room at the door, and a cluster that goes on keeps its result no longer. After an outage of 330 s, 3 of 63 keys stayed. etcd left 49 of 49 after one of 15 s.
  A longer limit was weighed, and not built. A replica cannot tell an outage from being cut off, and for as long as it may withdraw a key, it can [release a lock that a Mutex has taken since](b250-mutex-adopts-key.md).
  That would let two hold a lock for longer, to spare a key that one retry removes.
  Through a relay, an expired token's receipt [lapses sooner](b128-receipts-lapse.md), after a minute with no replica.

A request identity for each write would let another try to ask, but needs a session for each call, which would crowd out other clients'. A mark in the lease fails when one lease serves several locks.
Neither would help a caller that does not ask again, and neither was built.

**Cost.** In an outage such a call fails after 10 s, where it took 7, and its write keeps its room at the door until it is answered. At a relay with no replica it used to fail at once.

**Test.** `steadyhand.TestLockCallsThatFailInAnOutageLeaveNoKeys` and `TestALockCallWithoutALeaseWhoseWriteTimesOutLeavesNoKey`, which fail without the fix. The first was also run through a relay, by hand.
`relay.TestTheOutcomeOfAJoinIsLearnedAfterEveryVoterWasLost` and the two after it fail without the relay's part.
`TestALockCallWithALeaseWhoseWriteTimesOutLeavesNoKey` withholds the outcome for good.

## Tickets

"An unanswered write looks just like that of a retry" was a choice. From cluster version 3, the write by which a call joins carries a random *ticket*, which the store keeps beside the key's mark of [B250](b250-mutex-adopts-key.md).
A call that never learns the outcome of creating its key deletes it if the latest write has its ticket. A retry always writes before it is given the turn, so it cannot lose its lock.
That needs no session, and covers the five minutes, a lapsed receipt and [B208](b208-relay-token-leaves-key.md)'s clocks. A withdrawal is also tried for as long as the server runs, since that mark has made a late one safe.

The comparison is negative, `api.LacksTicket`, because an older cluster lets every unknown comparison hold. The obvious form would there have deleted a holder's key.

**Cost.** 16 bytes of state for each key of the services.

**Test.** `TestALockCallWithALeaseWhoseWriteTimesOutLeavesNoKey` now passes, and fails without the fix. `TestACallWhoseWriteIsNeverAnsweredCannotReleaseItsRetrysLock` and `store.TestATicketUndoesItsOwnWriteAndNothingElse` check its safety.

**Still open.** The key stays if its server is killed or stops without a quorum, or if the answer is lost. For a key that has its turn, the argument above shows that nothing can be done.
One that was still waiting could be evicted by the next in line, if every turn were claimed by a further write within some time. That costs a commit at each hand-over, evicts waiters whose replica is merely slow, and does nothing when the next is a `concurrency.Mutex`. It was not built.
`TestAWaiterWhoseReplicaIsKilledLeavesNoKey` is expected to fail.

**An independent attempt to break it** saw no two holders, and no holder lose its key, in 57,000 grants under faults. But the fix had changed the bytes of a Proclaim's and a Resign's transaction, on which a named call's identity depends,
so one that was repeated across an upgrade ran twice. The bytes are as they were, and `steadyhand.TestANamedProclaimRunsOnceAcrossAnUpgrade` fails otherwise.
