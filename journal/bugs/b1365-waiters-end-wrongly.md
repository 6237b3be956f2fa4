# B1365: four ways in which a wait for a lock ends wrongly (open)

**Found by** an independent test of locks, on real processes. It saw no safety fault in 72,000 grants under faults. In none of these cases do two hold a lock.

| How it showed | Cause | Test, expected to fail |
|---|---|---|
| Two calls from gRPC for Go wait with one lease, and a client deletes their key. The earlier joins again and gets the lock: 2 of 2, with no fault. At `cae2f07e` both fail. | [B215](b215-delayed-lock-request.md)'s `rejoin` cannot tell a client's delete from the later call's withdrawal. | `steadyhand.TestAnUnlockEndsBothCallsThatWaitForItsKey` |
| Four calls wait with one lease, their key is evicted, and the three earlier give up. The latest gets `Aborted`: 4 of 6 over HTTP/1.1, and 1 of 2 with an expired JWT behind a relay. It came with the last change to evictions. | Whichever call puts the key back is its last writer, and so may withdraw it. | `steadyhand.TestAnEvictedWaiterOutlastsAnEarlierCallThatGivesUp` |
| In [B1363](b1363-aborted-after-lease-ended.md)'s case, a waiter whose JWT has expired behind a relay still gets `Aborted`. | It may no longer ask about its lease. | `steadyhand.TestAnEvictedWaiterWhoseTokenHasExpiredLearnsThatItsLeaseEnded` |
| Every replica restarts while a relay is frozen. When it wakes, 256 of its 5,000 waiters get `Unavailable`, though the cluster is healthy. So do 256 at `cae2f07e`. | A waiter's watch waits for a replica, but a read or write that is turned away ends the call. Why just 256 are turned away was not traced. | `steadyhand.TestAWaiterOutlastsAStepThatIsTurnedAway` |

The last two tests stand in for the relay, by refusing a step with its error.

**Not fixed.** These ways were weighed, and none built.

- The first needs the store to say who deleted a key. Never to join again would bring B215 back.
- If a call that shares a key also wrote it, the second would only move to a likelier order of calls.
- The third needs a new right for expired tokens.
- To repeat every step that is turned away would keep a caller at a replica that has stopped serving. etcd's Go client already repeats a call on that error.

**Not a bug.** An evicted waiter also gets `Aborted` if a retry creates its key again and then gives up. The key had reached the head, so [the manual](../../docs/etcd.md#locks-and-elections) allows that. That of `cae2f07e` also lets a call fail if a later one gives up.
