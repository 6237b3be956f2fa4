# Changing the members

## The problem

Raft's rules for a change of voters assume that disks never go back. Ours may ([rejoin.md](rejoin.md)), so a replica can start with a
list of members that is long out of date, or with only the flags that the cluster was founded with. The election that takes "every
member" must not be held among the wrong ones. And a machine must be swapped under load with no command failing.

## Options

These were reasoned about. Only the chosen one was built.

| Option | Why not |
|---|---|
| Raft's own entries of configuration | The log's format and the peers' would need entry types, and a copy of state would carry the members separately. A change would not get the sessions' exactly-once or the store's permission check. |
| Joint consensus, to swap in one step | Twice the cases for every quorum that we count ourselves: verdicts, fences, unanimous elections. Adding and then removing passes through six voters for 0.1 to 0.2 s, as measured below. |
| Each replica goes by its own log alone | An old disk then knows nobody to catch up from. A planted bug shows it. |
| A newcomer asks those in `--initial-cluster` | They may all be gone by its next empty start. The members always know its address, so they call it. |
| A roster in the store, changed by one voter at a time, and passed from peer to peer once committed | Chosen. |

## Why it is safe

1. The leader logs a change only when it has applied the last one, and an entry of its own term. Quorums of successive rosters meet.
2. A replica uses the newest *committed* roster that it knows of, even one ahead of its log. Every quorum of that roster includes a
   holder of the entry that made it, so a candidate without that entry loses.
3. Nobody campaigns whose log is two changes ahead of its roster. So a winner's quorum meets any that has committed something.
4. A unanimous election takes the voters of one roster, and is void if that changes meanwhile. If lost disks are fewer than half of them,
   the others include one from every quorum of that roster, of the one before and of the one after. So the winner's log has the next
   change if it was committed, and by rule 3 there is no second.
5. What is left is a former set of voters, all running, at least half with lost disks, and none having heard better. They cannot be told from
   the cluster as it was. [The guarantees](../docs/recovery.md#while-the-members-change) say so.

We tried to weaken "fewer than half" to "no majority" by making a unanimous election wait for a learner whose promotion is in the log. That
learner can have the best log and yet be unable to campaign, so the election would never end. It was dropped before it was built.
The model does not cover changes: this argument and the simulator are all there is.

## What the simulator found

`TestSeedsWithChangingMembers` has up to three requests racing each other among all the usual faults. Its first runs found two faults of progress:

- A restarted newcomer with no roster calls nobody, and the others took its last run's word that it had one (7 of 400 seeds). They now send it to anyone silent.
- A removal never ended if its client retried less often than every half second, because each try restarted the wait for the member to drain (7 of 1,500).

After that, 24,000 seeds passed, just before `14a44e6`. They made about 71,000 additions and 70,000 removals, and in 10,000 of them a lost disk skipped at least one roster.

| Planted bug | First seed | Check |
|---|--:|---|
| the others do not count a promoted member | 1 | ledger: durable on a majority |
| two changes at once | 1 | ledger: one change at a time |
| a learner counts in the quorum | 1 | progress |
| an old disk keeps its roster | 6 | progress |
| rule 3 left out | **not caught** in 1,500 | a unit test covers it instead |

Reading found one more: with peer TLS, a newcomer restarted before it had any state knew no host to admit. It now admits those of its flags.

## Under load

`steadyhand lab run replace-member`: 60,000 commands a second on 2 GB from 3,000 clients, on one 32-core machine that other work shared. A follower is
replaced, and then the leader. Each took 18 to 20 s, nearly all of it the copy. No command failed and no answer was wrong in any run.

| Commit | Cores: a replica, the clients | Healthy p99 | Settled p99: follower, leader | |
|---|---|--:|--:|---|
| `a854332` | 4, 8 | 9.1 ms | **278, 274 ms** | Everything stalled every 15 s, also before the first change. We take that for the clients' collector, short of cores. |
| `d5fe4e3` | 3, 14 | 8.2 ms | 10.1, **17.5 ms** | Clients did not yet follow the members, so three replicas ended up with all of them. The leader was deposed before its removal. |
| `e88a6ec` | 3, 14 | 6.1 ms | 7.4, 10.8 ms | Within twice. The worst single second had a p99 of 63 ms, against 33 ms before the first change. The leader was again deposed first. |

So the last run keeps the target, once. Only the first removed a member while it led, and that one is too noisy to judge by.

Most verdicts came at the very end of a checkpoint, when that replica's loop stalled for 30 to 155 ms, whether or not a change was under way.
That is what deposed the leaders. The stall ends just before the file is committed, which points to the export of the last chunk; that is not established.

## Details beyond the manual

- A removal or a move that would leave too few working members for a quorum is refused, unless enough of them return within 2 s. A member
  is not working while its disk is full or hung. One that has been moved may still work, over the connections that it makes itself, so restart each at its new address before you move the next.
  One that can be reached only by way of the member that goes does not count either.
- A folder with data says which cluster its replica is of. It is refused if the members in `--initial-cluster` answer that the replica is one of
  another cluster. While none of them answers, or they have yet to found theirs, it runs in the folder's cluster, unless [the flags show a larger one](../docs/recovery.md#disks-from-before-the-cluster-grew). So empty a machine before you move it to another.
- With TLS between peers, a replica hears only hosts that it knows to be members, or that such a host has signed for. One that missed its own removal says only that it
  is cut off. And if its disk and flags name none of the present members, and the certificates of those that they name have expired or been revoked, it needs an empty folder, `existing` and a current `--initial-cluster`.
