# B1365: four ways in which a wait for a lock ended wrongly

**Found by** an independent test of locks, on real processes. It saw no safety fault in 72,000 grants under faults. In none of these cases do two hold a lock.

| How it showed | Cause | Test |
|---|---|---|
| Two calls from gRPC for Go wait with one lease, and a client deletes their key. The earlier joins again and gets the lock: 2 of 2, with no fault. At `cae2f07e` both fail. | [B215](b215-delayed-lock-request.md)'s `rejoin` cannot tell a client's delete from the later call's withdrawal. | `steadyhand.TestAnUnlockEndsBothCallsThatWaitForItsKey` |
| Four calls wait with one lease, their key is evicted, and the three earlier give up. The latest gets `Aborted`: 4 of 6 over HTTP/1.1, and 1 of 2 with an expired JWT behind a relay. It came with the last change to evictions. | Whichever call puts the key back is its last writer, and so may withdraw it. | `steadyhand.TestAnEvictedWaiterOutlastsAnEarlierCallThatGivesUp` |
| In [B1363](b1363-aborted-after-lease-ended.md)'s case, a waiter whose JWT has expired behind a relay still gets `Aborted`. | It may no longer ask about its lease. | `steadyhand.TestAnEvictedWaiterWhoseTokenHasExpiredLearnsThatItsLeaseEnded` |
| Every replica restarts while a relay is frozen. When it wakes, 256 of its 5,000 waiters get `Unavailable`, though the cluster is healthy. So do 256 at `cae2f07e`. | A waiter's watch waits for a replica, but a read or write that is turned away ends the call. Why just 256 are turned away was not traced. | `steadyhand.TestAWaiterOutlastsAStepThatIsTurnedAway` |

The last two tests stand in for the relay, by refusing a step with its error.

## What was weighed at first

- The first needs the store to say who deleted a key. Never to join again would bring B215 back.
- If a call that shares a key also wrote it, the second would only move to a likelier order of calls.
- The third seemed to need a new right for expired tokens. That was wrong.
- To repeat every step that is turned away would keep a caller at a replica that has stopped serving.

## The fix

**The missing fact was who deleted the key.** B215's `rejoin` guessed it from the history: if another call had written last, and an older key was ahead, the deletion was taken for a withdrawal.
The history cannot say more. It also has nothing of an Unlock that comes *after* a withdrawal, since that finds no key and makes no revision. So there was a fifth way, which nobody had staged.

Evictions already had the right mechanism: a record in the store, which any client's delete cancels, and on which the write that puts the key back depends. From cluster version 4 a withdrawal leaves the same record.
The guess is deleted, and `rejoin` has one path for both causes. It no longer needs the history, and a receipt covers it.

| Choice | Why |
|---|---|
| The store knows a withdrawal by the comparisons that it already has. | An older relay's withdrawals are recorded too, and no message changes. |
| Only a key that was written twice, or evicted before, gets a record. | No other can have a second waiter. Otherwise every Lock that times out would leave one until its lease ended. |
| Withdrawals have their own set and limit. | A client can make them far faster than evictions, and would otherwise stop those for everybody. At the limit the other call gets `Aborted`. |
| A call still outlasts a withdrawal only if it hears its caller. | An abandoned call behind a proxy would take a lock that nobody releases, which is worse than an error. |
| It asks for that by giving `NotEvicted` its revision as a `CreateRevision`. | A third comparison would be refused by an older replica's check of receipts, in the middle of a roll. |

**Before version 4** no call joins again after a delete, and the other call gets `Aborted`. It cannot safely do more, since at version 3 a withdrawal alone, and one followed by an Unlock, leave the same state.
`Aborted` is not B215's false "session is expired". A relay of `dd9a6d4a` still has the old guess, whatever the cluster's version.

**The second way.** A call that has only put back an evicted key says so when it withdraws (`api.AfterPutBack`), and the eviction then still counts. Whoever else waits puts the key back in turn.
A withdrawal by ticket has no room for that mark, so if the write that put the key back was never answered, a waiter that cannot hear its caller gets `Aborted`.

**The third way.** A call asks whether its key may have been withdrawn (`api.MayBeWithdrawn`), which a receipt allows. If not, a client deleted it or its lease ended, and etcd's error is right for both. So the lease need not be asked about.

**The fourth way.** A call that has joined repeats a step that was refused, and a read or a claim that timed out, as it already did the claim. Unless the cause is load, it gives up after 10 s.
At first a read that timed out was repeated without limit. By reading, that would have kept a candidate that was already first at a cut-off replica, where a retry elsewhere would lead.
Its watch still ends at once when the server sends its clients away, so only a call that is between two watches stays that long.

**Cost.** A record has its key and 64 bytes, up to 4 MiB in all. A call whose key has gone makes one more read before it fails. Taking a lock costs what it did.

**Tests.** The four above now pass. `steadyhand.TestAWaiterOutlastsAWithdrawalButNoDeleteAfterIt` and `TestBeforeTheUpgradeIsFinalizedNoWaiterJoinsAgainAfterADelete` fail without the fix.
`TestWaitersAtAFrozenRelayOutlastARestartOfEveryReplica` stages the fourth on real processes: 177 of its 600 calls failed before, and none after, in one run each. `store.TestTheStoreTellsAWithdrawalFromAClientsDelete` and `TestWithdrawalsHaveTheirOwnLimit` check the rule.

**Not a bug.** An evicted waiter also gets `Aborted` if a retry creates its key again and then gives up. The key had reached the head, so [the manual](../../docs/etcd.md#locks-and-elections) allows that. That of `cae2f07e` also lets a call fail if a later one gives up.

## An independent attempt to break it

No Unlock was undone, and no two held a lock. The one find was a wrong error, [B1720](b1720-unrecorded-withdrawals.md).

- `steadyhand.TestLinesOutlastARollFromTheLastReleaseAndBackAndTheFinalize` rolls three replicas from the real `dd9a6d4a`, back and forward, and finalizes. Impatient callers contend throughout, at them and at a relay of each program.
  One call at each relay waits from the start to the end. Pairs of calls with one lease, one at each program, meet a withdrawal and an Unlock before and after the finalize.
- `TestAWithdrawalAndAnUnlockAfterItOutlastKillsAndCopies` kills every replica between a withdrawal and the put-back, and then empties the call's own. Its Unlock is in a nested transaction.
- By reading, both paths of a range's deletion and the one path of a lease's end cancel a record. A restore was not staged.
- A delete in a branch that is not taken cancels nothing. So a Resign that finds no key leaves a waiting Campaign to put it back, as after an eviction.

**Can `Aborted` be avoided before the finalize?** Not at a fair price. The only record that version 3 lets an Unlock cancel is an eviction's. So the failed call would have to leave a rewritten key in its line, to be claimed by the other call or evicted.
It cannot know whether there is another, so each retry that gave up would stop its line for 3 s. That would not help a Campaign, nor a call whose key an older replica withdraws. It was not built. On etcd that call fails too.
