# B140: a Lock whose write ran, but timed out, left its key in the line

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

**An independent attempt to break it** saw no two holders, and no holder lose its key, in 57,000 grants under faults. But the fix had changed the bytes of a Proclaim's and a Resign's transaction, on which a named call's identity depends,
so one that was repeated across an upgrade ran twice. The bytes are as they were, and `steadyhand.TestANamedProclaimRunsOnceAcrossAnUpgrade` fails otherwise.

## A turn is claimed in the log

That left the key of a waiter whose replica or relay was killed, or stopped without a quorum. It took the lock, and kept it for as long as its lease was renewed.
"No fix is possible" was true only of the instant of the answer. A wait can last for hours, and nothing in the log said that it was still a wait.

**Fix.** From cluster version 3, a key that Lock creates behind others is *unclaimed*. The service logs a claim before it gives a caller the turn. So nobody holds a lock by an unclaimed key, and to delete one is safe at any time.
A Mutex that takes the key, and a plain put, also end that state. A claim makes no revision and no event.

Each store looks for unclaimed keys at the heads of lines. Once one has been there for 3 s, and for thirty ticks, the leader names it in a tick, which evicts it unless it has been claimed or written since.
Further keys of that server get 0.2 s each, until it writes again. A waiter whose server was only frozen finds out that its key was evicted (`api.NotEvicted`), and joins the end of the line.
At first it did so even after its caller had given up and called Unlock, which found no key and so left no trace. A delete that names the key now cancels the record of its eviction (`steadyhand.TestAnEvictedWaiterDoesNotUndoItsCallersUnlock`).

| Not built | Why |
|---|---|
| Delete a run's keys once it is known to be over | That is never known of a machine that loses power, or of a relay behind another. And a caller that asks again would have lost its place. |
| A logged heartbeat for each server | A pause would cost all its waiters their places, and not only those who hold up a line. |
| The next in line evicts | It may be a `concurrency.Mutex`, or there may be only observers. |

**What is impossible.** Let the server die just before its answer leaves, or just after. The log is the same, and so is all that the client sends, since etcd's API has no acknowledgement. In the second case the client holds the lock, so the key must stay in both.
The first caller gets an unknown outcome, as from any write whose answer is lost. That window was the whole wait, and is now from the last write until the answer.

**Cost.** A contended lock takes two commits to change hands, where it took one. Nine callers of three replicas, on an overloaded machine, got 141, 97 and 117 turns a second, against 157, 172 and 194 at `cae2f07e` in alternate runs.
A free lock and the `concurrency` package cost what they did. A waiter whose server stalls for 3 s just when its turn has come loses its place.

**Test.** `steadyhand.TestAWaiterWhoseReplicaIsKilledLeavesNoKey` failed until this fix. It passed ten runs of ten, as did `TestAFrozenRelayKeepsItsHolderAndHoldsUpNoLine` and `TestAWaiterWhoseClaimComesTooLateJoinsAgain`.
`store.TestOnlyAKeyThatMissesItsTurnIsEvicted` and `TestAnEvictionSparesAKeyThatSomebodyMayHold` check the rule.

**An independent attempt to break the claims** found that undone Unlock too. It also found that an evicted waiter failed if the history had been compacted meanwhile, or if its JWT had expired behind a relay.
So the record is now by the waiter's own write, and one transaction checks it and puts the key back. A relay's receipt covers that transaction. `TestAWaiterWhoseClaimComesTooLateJoinsAgain` has both cases.
An evicted Campaign also overwrote what its retry had proclaimed. It then got `Aborted`, and now [shares the retry's key](#two-faults-of-eviction). In 26,596 grants under faults, no two held a lock and no holder lost its key. Twenty dead waiters in one line went in 9 s.
But a relay built between the tickets and the claims lost its holders' keys. So a ticket now says, by being even, that its turn will be claimed.

## A candidate cannot be evicted

A second independent attempt found two leaders. A candidate whose Campaign had broken was named by Leader, and went on with `concurrency.ResumeElection`. Its key was evicted 3 s later.
That is a proper use of etcd's API, and a read leaves no trace in the log. So the cluster cannot tell a candidate that leads from one that has left, and eviction is undone for Campaign.
A test that wanted its key gone was expected to fail, until [the proof below](#why-no-rule-can-remove-a-candidate). A lock has no such way to resume, but for a Mutex's, which is logged.

It also found that an evicted waiter failed at a full quota. No key is now evicted while puts are refused (`store.TestNoKeyIsEvictedWhileItCouldNotBePutBack`).

## Two faults of eviction

The same attempt found these. Each needs a server that stalls for 3 s just at a key's turn.

- A call that cannot hear its caller joined again though its line had been deleted by prefix after the eviction, or its lease's ID granted anew. The record had only the key's hash, so no range or lease could cancel it.
- Of two open calls with one lease, one got `Aborted`. The record named only the later call's write, and said nothing once the key was back.

**Fix.** A record now counts for just as long as the key would have existed but for evictions. It has the key and its lease, so any delete that covers the key cancels it, as does the lease's end.
It names the key's creation, which all its calls know, and a second eviction keeps the first's. A call that finds the key put back (`api.NotPutBack`) shares it, as it would have done anyway.
It still writes the key, with its value unchanged, before it is given the turn.

**Cost.** A record has its key, but no longer outlasts its lease. [B1361](b1361-evictions-forgotten.md) has the limit on them all. State format 12, which is unreleased, changed.
At first it had only 256 bytes of a long key, and a hash, which caused [B1364](b1364-long-names-share-evictions.md).

**Tests.** `steadyhand.TestAnEvictedWaiterDoesNotUndoTheDeletionOfItsLine`, `TestAnEvictedWaiterDoesNotJoinWithANewLeaseOfItsID` and `TestTwoCallsWithOneLeaseOutlastTheEvictionOfTheirKey` failed without the fix.
So did `TestAnEvictedWaiterSharesTheKeyOfItsRetry`. It replaces a test that required the `Aborted`, and checks that the retry keeps its key and its value. `store.TestWhateverWouldHaveDeletedAKeyCancelsItsEviction` checks the rule.

On three real replicas, each frozen in turn, with callers over HTTP/1.1:

| Case | Before | After |
|---|---|---|
| Calls that took the lock after their line was deleted | 30 of 30 | 0 |
| Calls that took it with a lease that was granted anew | 30 of 30 | 0 |
| Pairs of calls of which one failed | 60 of 60 | 0 |

## Why no rule can remove a candidate

Candidate C waits behind the leader L, and C's server is killed. C gets an error, and goes on renewing its lease, which other keys may share. L resigns. Take two runs.

1. C has given up. Its key should go, or the election has no active leader.
2. C reads the line, sees that it is first, and leads by `concurrency.ResumeElection`. Its key must stay, or two lead.

In the first run, let any other client make the same read, as an observer does. A read has no lease, and without users no name. So every replica gets the same messages at the same times in both runs, and must do the same.
The key must stay in the second, so it stays in the first, as on etcd. That is a limit of the API, and not a bug that is waiting for a fix.

| Attempt | Result |
|---|---|
| Evict candidates as waiters are | Built again, as a change of one line. `TestACandidateWhoseReplicaIsKilledCanLeadByARead`, which is the second run, then fails: a rival wins while C leads. |
| Have the service's Leader and Observe log a claim | Not built. `concurrency.Election.Leader` is a plain Range, and its Observe a plain watch. |
| Log a claim for every read or event that shows the key | Not built. Any observer would keep the key in the first run too. And C can know that it leads from an older read and L's own word, with no call at all. |
| Evict it before it is first, once its server has been silent for seconds | Safe, but not built. It needs a logged heartbeat from each replica and relay, and a pause would cost all of a server's candidates their places, which etcd does not do. A kill just before the turn would remain. |
| Keep a waiting candidate out of the keys | Not built. The `concurrency` package could no longer stand in the same line. |

The caller's remedy is the same as after any unknown outcome: ask again with the same lease, or revoke it.

**An independent check of this proof** (model-labelled) finds it sound: no rule is right in both runs. But it does not show that to lead by a read is safe, and the manual suggested that.
If C's server is only slow or cut off, it withdraws the key of the failed call, however late, and C's read does not stop that. To keep such a key would leave every abandoned candidate leading, as in [B10](b10-abandoned-campaign.md).
So C must first proclaim, or ask again. Promise 2 now says so, and `steadyhand.TestAProclaimKeepsTheKeyOfACampaignThatHasFailed` shows both outcomes.

## The exact rules

[The manual](../../docs/etcd.md#locks-and-elections) has what a user sees of the Lock and Election services. These are the rules behind it, at cluster version 4.

The services and Go's `concurrency` package can contend for the same lock. Unlike on etcd, a failed call of a service never deletes a key that the package has used with the same lease. Such a key stays until it is unlocked, or its lease ends. So does one that was imported from etcd.

- A waiter whose lease ends fails at once, with "mutex: session is expired". etcd lets it wait for its turn first, and then tells
  a candidate that it leads.
- If two calls wait for one key and the later gives up, the other joins the end of the line again. It gets `Aborted` instead if it does not come straight from gRPC for Go, or before cluster version 4.
  No call joins again once a client has deleted its key, or tried to. It gets "mutex: session is expired", as on etcd.
- A call checks that its caller is still there before it writes, which takes a round trip, or two over HTTP/1.1.
- Over HTTP/1.1, a call that takes 0.2 s to read its key, and finds it newly changed, gets `Unavailable`. Its caller may have asked again elsewhere.
- Asking again with the same lease keeps the place in line, and writes the key again. So the cleaning up after a call that timed out
  cannot release a lock that its retry has won. Each write depends on what the call last read, so one that lands late undoes neither a Proclaim nor an Unlock.
  (For that, a comparison whose `result` is 140, which etcd ignores, means "not written or deleted since this revision".)
- An error such as "requested lease not found" keeps its gRPC code, where etcd reports `Unknown`.

A call that fails gives up its place as soon as writes complete, even if its credential has ended.

A caller has the lock only once its call has returned. A Lock's key that has been first for 3 s, with no call to claim its turn, is deleted, unless puts are being refused, or [about 40,000](b1361-evictions-forgotten.md) that were deleted so have yet to be unlocked or lose their leases. So a replica or relay that is killed or frozen holds up a line only that long, and under half a second for each further key. Slow commits lengthen both.
A call that was only held up then joins the end of the line, unless a delete has covered its key since, or its lease has ended. One whose [answer is lost](b140-unanswered-join.md#a-turn-is-claimed-in-the-log) has an unknown outcome, like any write, and may hold the lock. So repeat it with the same lease, on any replica, or revoke the lease.
