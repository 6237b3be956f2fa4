# Assertions in servers

## The problem, and how we knew

The core had 34 assertions, and all were off outside tests. A review noted that a server which voted twice in a term, or replaced a committed entry, would therefore go on, and spread the damage.
The checks were written to take constant time, so their cost was never the obstacle. The open question was what a failed one should do.

## What a failed check does to a cluster

| The check is about | Who fails it | If it panics | If it does not |
|---|---|---|---|
| A replica's term, vote, log or role | One replica, through the order of its own events | That replica restarts from its disk. The cluster is built to survive that. | It may log or send something that loses a write. |
| The store, after an entry | Every replica, at the same entry, and again at each start | The cluster stops, until an operator runs `snapshot salvage` without that command. An old folder with such an entry would no longer open. | The replicas still agree with each other. A counter may be off, or at worst an answer wrong. |
| An account of bytes in memory | Any replica that gets the same calls | A client that found the bug could stop each replica in turn. | A limit is somewhat off until the next restart. |

A faulty leader could fail a check of the log on all its followers at once, with an append whose terms fall. They then stop *before* they store it, so a restart clears it, and that is better than a majority of damaged logs.

## Options

- **Panic at every check.** That turns any slip in the store's accounts into an outage of the whole cluster, and breaks promise 9.
- **Only log.** A replica would then sync a second vote that it knew to be wrong.
- **Refuse the command, or stop writes, when the store's check fails.** The checks run after the entry has been applied, and cannot undo it. An alarm would be a new replicated rule, by which a harmless slip stops the cluster after all.
- **Two kinds,** which we chose. `Holds` and `Ordered` panic, and cover the first row. `Expect` and `ExpectOrdered` cover the others. They are counted in `steadyhand_broken_invariants_total`, which has an alert, and the first is logged and shown by `status`. In tests both kinds panic.

A store that differs from its peers' is a separate matter. The comparison of hashes already takes that replica out of service.

## The cost

These are from `BenchmarkInvariants` in `store` and `replica`, on a shared and noisy machine. Nothing is allocated.

| | Unchecked | Checked |
|---|--:|--:|
| Applying an empty entry, best and median of 15 alternating runs | 81 and 111 ns | 107 and 156 ns |
| A step of an idle leader of five, range of those runs | 5.1 to 16.4 µs | 3.9 to 12.4 µs |

The second difference is lost in the noise. A profile gave the checks 1.5% of that step, which is about 70 ns. Both costs are for each entry or step, and not for each command, so they shrink under load.
We did not time a whole cluster with and without them.

## What is left

The restores and imports of `snapshot` apply entries too, and report no unmet expectation. The count starts again with the process, though a replay of the same entry raises it again.
