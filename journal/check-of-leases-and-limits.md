# A check of leases, tokens, limits and probes

An attempt to break these changes, made apart from their writing. It used three real replicas with budgets of 512 MiB and a relay, with etcd's Go client and this module's.
A proxy delayed or froze the peers' links. Each case ran once, at a load average of about 100, so the times say little. The checks are model-labelled.

## Leases

1,728 leases of 3, 5 and 10 s were renewed beside other writes, and a quarter were abandoned. Raw streams, `KeepAliveOnce` and `TimeToLive` recorded when each request was sent and what it promised.
A watch recorded each lease's end. A run had 33,000 to 79,000 answers. The first runs came before relays joined renewals.

| Promise | Check | Result |
|---|---|---|
| An answer is true | Every case in the next five rows | No lease was seen to end before a TTL that had been answered. |
| A renewed lease lasts, and an abandoned one ends | Round trips of 0.8 s; constant moves of the leader, with and without delay; a leader paused for 1.5 s again and again. Some had users or JWTs. | None lost. The latest ended 1.2 to 6.9 s after its TTL. |
| The same | A cut-off leader, a wiped replica, and restarts of the leader, the relay and all | Only leases of 3 s were lost, whose one endpoint was cut off for 4 s. |
| An outage prolongs leases | A majority paused or killed, or the network down, for 8 to 12 s | After a kill or a loss of all packets, etcd's client loses leases of 3 and 5 s as it reconnects. It loses such leases with `e153f93` too. |
| The same | After slow commits | **[B380](bugs/b380-outage-after-slow-commit.md)**, fixed |
| Stalls that recur count | All links frozen for 0.9 s in 2 | **[B381](bugs/b381-stall-then-new-leader.md)**, since fixed |
| Permissions hold in sets | 2,000 leases at once: the user's own with 1 or 60 keys, another's, and absent ones | No wrong answer, and the other user's expired. Many calls of etcd's client time out at the relay, as with `e153f93`. |
| Mass expiry | 150,000 leases, with a follower wiped meanwhile | 200 bystanders kept theirs, and the hashes agreed. |

## The rest

| Promise | Check | Result |
|---|---|---|
| A bad JWT is refused | A wrong key or method, no signature, bad claims, and the token inside one. Reads, writes, renewals, watches and JSON. | Refused. But `exp: 0` counts as absent, and a time of 1e30 as long past. Both take the signing key. |
| JWTs die, and new ones work | A new password, authentication off and on, a user added again, a restore | Held, for a login's and for others'. |
| Revocation reaches open connections, and no others | Empty, missing and broken files, another authority's list, and a change of authority | Held at a replica and a relay. |
| A short page is a true prefix | 50 MB, in 15 orders, and two ranges in a transaction | Held with any stated order. With a target but no order, 4 pages of 16 were not a prefix of the whole sort, since the store then cuts before it sorts, as etcd does. Nested and writing transactions are refused for their cost. |
| A large write applies once | 10 and 32 MiB, and 16,000 operations, with equal and mixed flags; 9 MiB under pauses | Versions matched the answers. Copies, backups and restarts worked. |
| Flags may differ | One replica raised, or one lowered | Watches of large values at the lower end as compacted. Under its lead, small writes that return them are refused. The manual now says so. |
| No one client stops the cluster | 40 callers put 10 MiB, or send transactions nested 2,000 deep with 56,000 puts | Replicas stayed within 400 MiB, but the relay reached 656 MiB. A bystander's put mostly took under 2 s, but one failed in each flood through the relay. The transactions changed the leader. |
| The gauges are true | A full store | They showed 100%. |
| Probes | Four methods over three versions of HTTP, healthy and with one replica alone | As documented. `/metrics` on the client port needs HTTP/1. |
| Configurations | 16 odd ones | 12 started. The others got a message that names the word at fault. |

## Changed tests

The changes to existing tests were read. The one for B56 moved to the simulator, and now bounds the delay for 60,000 leases, where it forbade any growth with the crowd. The old test has since been restored.
The tests of queued and flooding renewals still fail if expiry waits for none, and the second if it may wait a minute.

**Not tried:** slow disks, five replicas, tokens across `accept-risk`, readmission and receipts, JWTs with public keys, cgroup limits, and readers that leave large answers unread.

## After the fixes for B381 and B57

Real replicas ran for 70 s for each check in the first three rows, with two writers. Leases of 3 to 8 s were abandoned, and every replica was asked `TimeToLive` until they ended.

| Promise | Check | Result |
|---|---|---|
| No lease ends before an answered TTL | All peers' packets dropped for 0.5 to 1.3 s, a second apart, with three and five replicas | None of 226 was early, over 23 terms. The latest was seen gone 7.6 s after its TTL. |
| The same | Pauses of one or two, each followed by a cut | None of 112, over 16 terms. The latest: 4.3 s. |
| One client cannot hold back expiry for long | 120 JSON streams that flood renewals and read nothing, with puts of 500 KB | All 97 ended, the latest 5.5 s after its TTL. The term rose by 7, on a crowded machine. |
| `TimeToLive` is true | A leader is paused amid slow syncs, answers, and dies | **[B425](bugs/b425-successor-counts-more.md)**, fixed |

| Test | Finding |
|---|---|
| `TestSilencesThatRecurDoNotSlowTheLeaseClock` | Stricter. Three of its five cases fail without the report of a tick's age. |
| `TestChangesOfLeaderDuringSlowCommitsDoNotSlowTheLeaseClock` | The limit on lateness is the same, and the new check of earliness is the promise itself. But it passes without the wait for a second tick, as do 31 lengths of sync from 660 to 720 ms. The fix for B381 may have made that wait needless. |
| `TestASuddenFloodOfStarvedReplicasCostsNoLease` | Stricter: a lost lease now fails it. |
| Package `share` | As strict, with the new test of memory. They fail if a party's row stays open, or a closed row stays in the map. |
| `TestRequestsOfAClientThatHasHungUpAreDropped` | Read only. It asserts the same, and one shard keeps its premise. |
| B170's symptom | Read only. It accepts a second kind of refusal, and still fails if there is none. |
| The pinned seeds of B227 and B228 | Neither reaches its case now, and 431 other seeds of each kind gave no substitute. `TestABatchThatIsLoggedWholeAndCutIsSentOnlyWhole` and the two `elected-amid-copy` scripts fail without those fixes. |

**Not tried:** replicas with a CPU quota, and so the lag of 30 s, and relays.
