# The memory budget as a ceiling

The budget used to be a sum of limits, with nothing behind it. Now the store returns memory once it is over its share, the Go runtime
has a memory limit of what the store leaves, and watch delivery has bounded memory and bounded work in each step.

| Peak resident size, MiB | Budget | Before | After |
|---|--:|--:|--:|
| Rounds of writing 200 MiB, each with a larger value, and deleting nearly all | 1,024 | 2,234, stopped after 9 rounds | 764 after 12 |
| 200 unread watches of different ranges, with previous values, over one deletion of 27 MiB | 1,024 | 3,679, and the process died | 350 |
| `TestTheSmallestBudgetIsACeiling`: both, with the state full, and unread large reads | 512 | 1,090 | 383 |

These are single runs on a busy machine, as is everything here. No run had every queue full at once: that rests on the sum in
`TestEverythingFullFitsTheBudget`, and [capacity.md](../docs/capacity.md#memory-and-overload) lists what the sum still leaves out. The options that lost were reasoned about, not built.

## The arena

A page served one size class until it was wholly empty, and small and large pages never traded. So one survivor could pin 8 MiB.

- **Returning each freed slot** does nothing for slots smaller than the system's pages, and puts a page fault into every overwrite of a large value.
- **Moving records** works for every size, so we chose it. Pages now hold one kind of thing, so that a slot's referrers can be found from the slot.
  Only a key's newest record is moved: an older one has no link to its successor, and goes anyway as the history advances.
- A long read keeps references between steps. Having it keep record numbers would add a search for every key. So a moved slot is freed only when the
  reads that were under way have ended. Surveys, exports, sweeps and watchers keep only numbers and keys.
- Nothing happens below the store's share, because [fresh memory is what hurts the tail](healthy-tail.md).

## The runtime's limit

`heap.Manage` stays, and the limit is its backstop. With the limit alone, a replica with few keys would grow into its whole budget before it first
collected, touching fresh memory all the way. Because collections now come sooner under pressure, the plan lends most of the garbage's share to bursts.
That paid for most of the new shares; the rest took 5 GiB from 2.3 to 2 million keys of 1 KB. History held for slow reads fell from 512 to 64 MiB.

## Watches

Each stream was sent a whole revision, encoded for its range alone, before its lack of room counted, and one step served every watcher that was up to date.

- **One index, with an allowance for each party,** would still have to visit a party's watchers to set them aside, at everyone's expense.
- **An index for each party** lets one simply fall behind, but looks every change up once for each party. We chose this, with at most eight indexes.
- A watcher that the hub makes wait must not find itself compacted for that, and a large deletion is compacted as soon as it is applied. So the hub holds
  `Tidy` back. The limit counts only what is written after the held revision, since a deletion takes no more memory than its keys did.
- etcd's client joins fragments by stream, not by watch, so a stream sends nothing else between the fragments of one revision.
- Wrong guess: that a cancel reason is a clear error. etcd's client closes its channel without one unless a compacted revision is set, so we set both.

| `BenchmarkPump`, µs for one put, two runs each in turn | Before | After |
|---|---|---|
| No watcher matches | 0.43, 0.39 | 0.47, 0.40 |
| One does | 1.18, 1.32 | 1.44, 1.34 |
| 3,000 do | 237, 304 | 288, 192 |

**Not sliced:** closing a stream, or checking its permissions, visits all its watchers; so does a lane that has fallen behind the held history; and one
change is matched against all of a lane's ranges in one step. The share for watchers bounds each.
