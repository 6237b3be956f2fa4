# Hostile clients: what the defences achieve, and what they cost

**Beside each of 22 attacks, a load of 20,000 commands a second kept its p99 within 17.3 ms, with no failed command, no election and no replica over its
memory budget. The defences cost 4 to 7% more CPU. The p99 of `mixed` rose by 14% at first, where 10% was allowed, and by 9.9% [with later code](#again-with-the-new-failover-routing-and-admission). One run of that code saw an unexplained election, and [four later runs](#after-the-changes-to-collections) none.**
Unless said otherwise the figures are of `969a077`, and every run is in [data/hostile-clients.txt](data/hostile-clients.txt).

## The problem, and the parts of the answer

Before, 110 small transactions killed every replica, and killed them again at each restart. One connection without a credential could depose the leader.

- [command-cost](command-cost.md): a command is priced from replicated state before it runs, and refused if it is over the limit.
- [range-deletion](range-deletion.md): a range of any size is deleted without a stall.
- [shares](shares.md): every common limit is divided among parties, and clients get a bounded part of each step.
- [http2-limits](http2-limits.md): the HTTP/2 server validates what it reads, and charges what a call holds to its caller.
- [memory-ceiling](memory-ceiling.md): the memory budget is a ceiling, fragmentation included.
- [session-shares](session-shares.md): whoever exhausts sessions loses only their own, and a command that kills replicas can be skipped.

## Under attack

`steadyhand lab attack` ran once, on 32 cores that ran nothing else, for 8 s an attack. These are the attacks that raised the bystanders' p99 above 6 ms.

| Attack | p50, ms | p99, ms | Highest resident size, MiB of 2,048 |
|---|--:|--:|--:|
| none | 2.0 | 3.5 | 423 |
| `sessions` | 5.0 | 17.3 | 486 |
| `fragmentation` | 3.4 | 10.4 | 1,474 |
| `anon-relay-logins` | 2.5 | 10.3 | 399 |
| `crowded-lease` | 2.5 | 8.1 | 562 |
| `deleted-keys` | 2.4 | 7.5 | 520 |
| `copies-under-limit` | 2.1 | 7.5 | 749 |

The eighteen independent reproducers of the original defects, which are not part of this repository, ran once on a busy machine. None still succeeds.

## Without an attack

The referee ran `416e032` (before) and `969a077` (after) alternately, three times each, on the same quiet machine. Every run was clean, with no change of
leader. Cores are the sum over the five replicas, and the change is that of the medians.

| | Before | After | Change |
|---|---|---|--:|
| `writes`, p99, ms | 9.42, 6.97, 14.32 | 7.36, 10.21, 12.08 | +8% |
| `writes`, cores | 9.65, 8.72, 8.80 | 9.32, 9.29, 9.27 | +6% |
| `mixed`, p99, ms | 6.14, 6.23, 5.83 | 6.18, 7.09, 7.02 | **+14%** |
| `mixed`, cores | 9.37, 9.31, 9.25 | 9.73, 9.71, 9.70 | +4% |

The p99 of `writes` varies twofold between runs of one commit, so its 8% shows little either way. The cause of the rise in `mixed` is not known.
The machine is virtual, and its cores waited longer for the host's in the later commit's second and third rounds (85 s against 19, and 168 against 109).
In the first round, where they did not, the two p99s were equal. That suggests noise, but does not show it, so that commit missed the target.

etcd's own client fares worse. In one run each of `mixed` at 15,000 a second on 200,000 keys, the replicas went from 6.87 to 7.62 cores (+11%), the clients from
3.08 to 4.01 (+30%), and p99 from 8.2 to 14.2 ms. The suspect is that [every PING is now answered at once](http2-limits.md#the-ping), which these runs did not isolate.

## Again, with the new failover, routing and admission

The same comparison, of `416e032` with `ba22cfa`. Every run was clean, with no change of leader.

| | Before | After | Change |
|---|---|---|--:|
| `writes`, p99, ms | 8.81, 6.93, 8.06 | 7.30, 7.59, 7.45 | -8% |
| `writes`, cores | 9.40, 8.84, 8.97 | 9.21, 9.40, 9.39 | +5% |
| `mixed`, p99, ms | 5.65, 5.65, 6.08 | 6.21, 5.90, 6.49 | +9.9% |
| `mixed`, cores | 9.14, 9.04, 9.30 | 9.77, 9.66, 9.81 | +7% |

That is within 10%, but with no margin, and nothing was changed with the aim of getting there. `mixed` was slower in all three pairs, by 10, 4 and 7%,
so some of the rise is real. etcd's client was not measured again.

**One attack failed on the later code.** At `046fcae` the eighteen reproducers still held, and no bystander's p99 passed 17.3 ms, but the leader changed once during
`anon-idle-calls`. A fault test shared the machine, and p99 with no attack was 8.7 ms against 3.5 before. A leader is now replaced after 10 ms of silence, so the
cause may be that load or the attack. The run kept no logs, so it is not known. Five further runs of that attack alone had no election, which does not settle it.

### After the changes to collections

The lab now prints the replicas' evidence for any change of leader, but there has been none to explain. In between we found that a collection could keep the goroutines that write to peers from running for 25 ms,
which is more than the 10 that a leader may be silent, and [fixed that](late-seconds.md#the-trigger). It would account for that election, but we cannot show that it did.

| Code | Machine, and time stolen from it | Attacks passed | Worst p99, ms | Elections | Most memory, MiB of 2,048 |
|---|---|--:|--:|--:|--:|
| `da0ee16` | its own, 11 s | 22 | 18.6 | 0 | 1,472 |
| about `700f365` | shared, 80 s | **21** | **29.6**, in `kept-results` | 0 | 1,474 |
| `dc8698b` | its own, 9 s | 22 | 20.5 | 0 | 1,313 |
| `dc8698b` | its own, 3 s | 22 | 18.2 | 0 | 1,333 |

`kept-results` had a p99 of about 5 ms in the other three. The eighteen reproducers all held at `872c2b8`.

**A bulk load can still change the leader.** Storing 2 GB as fast as the cluster takes it cost up to three changes on a shared machine. In the six such loads at `dc8698b` on a machine of its own it cost none.

## The attacks

These are the attacks of [`steadyhand lab attack`](../docs/internals/testing.md#attacks), at cluster version 4.

Each attack gets a fresh cluster of five on loopback, with authentication on and a memory budget of 2 GiB. A checked load of 20,000 commands a second
runs beside one hostile client of the leader, which has a process of its own and never backs off. The table at the end gives the bystanders' latency and
failures during the attack, the new terms, the highest resident memory of any replica, and what the attacker met with. The command fails on a wrong
answer, a failed command, a p99 over 25 ms, an election, or memory over the budget. The data is in `/dev/shm`, and syncs are not slowed.

| Attack | What it sends |
|---|---|
| `none` | nothing, for comparison |
| `copy-values`, `nested-reads` | small transactions that rewrite 24 MiB, or read it at a depth of 100 |
| `deleted-keys`, `crowded-lease` | 2,000 counts of 100,000 deleted keys; 2,000 puts on a lease of 20,000 keys |
| `copies-under-limit`, `visits-under-limit` | a stream of the costliest transaction that is accepted, found by bisection |
| `huge-delete` | one delete of 500,000 keys, which must succeed |
| `fragmentation` | values of ever larger sizes, of which it deletes nearly all |
| `watch-fan-out` | 300 unread watches, over deletions of 24 MiB |
| `sessions`, `kept-results` | a new session for each command; large results that it never acknowledges |
| `greedy-team`, `greedy-team-relay` | new keys, lists and leases without end, under [quotas](../docs/quotas.md); the second shares the bystanders' relay |
| `full-store` | the same with no quota, once it has filled the store. The bystanders then make no keys but their locks'. |
| `forged-headers` | Lock calls with a header name that is not valid |
| `anon-wide-txns`, `anon-repeated-fields`, `anon-json` | with no credential, like those below: requests that are costly to parse or check |
| `anon-watch-creates`, `anon-watch-streams`, `anon-idle-calls` | watches and calls, by the thousand |
| `anon-pinned-frames`, `anon-health-watches`, `anon-unfinished` | large requests that stay open, or never end |
| `anon-relay-logins` | 4,000 wrong passwords at a time, to a relay that the bystanders use too |
