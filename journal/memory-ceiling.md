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

## The exact rules

[The manual](../docs/capacity.md#one-memory-budget) has what a user sees of the budgets of replicas and relays. These are the rules behind it, at cluster version 4.

The default is three quarters of the machine's memory, or nine tenths of the container's limit if that is less.
That limit is the lowest `memory.max`, `memory.high` or `memory.limit_in_bytes` of the process's cgroup and its ancestors, when the replica starts.
Give every replica the same: the leader's limits on the state apply to all. The log shows the result.

| Memory | At the start |
|---|---|
| The cgroup cannot be read, or `--memory-budget` is over the limit | A warning. |
| The limit leaves a budget under 416 MiB | A warning. The budget follows the limit, and the keys get at least a tenth, but all the queues cannot be full at once. |
| The limit is under 192 MiB | The replica exits, unless it is given a `--memory-budget`. |

A container with its own namespace of cgroup v2 cannot see its ancestors. Give it a limit of its own, or the flag.

| Share | At 5 GiB or more | Below that, down to 416 MiB |
|---|---|---|
| The [queues](../docs/internals/queues.md), all full | 772 MiB | in proportion |
| Garbage between two collections | up to 640 MiB, which the next three may borrow but for an eighth | in proportion |
| Calls over gRPC and JSON, with their requests, unsent responses and events | a thirteenth of the budget | in proportion |
| Watch events being encoded, or left unread | a thirty-second of the budget | in proportion |
| Logins | 64 MiB | in proportion |
| Log kept for a peer that is slow to end a copy, as with many leases or kept results | up to an eighth of the budget, borrowed from the garbage's room | the same |
| [History](../docs/history.md), and a quarter more for deletions | 320 MiB, and it borrows up to half of what the keys leave unused; or `--history-bytes` | in proportion |
| Compacted history held for slow reads and watchers | 64 MiB | in proportion |
| Free space among the keys, and memory mapped ahead | 128 MiB | in proportion, but at least 16 MiB |
| Responses of long reads | a sixteenth of the budget | in proportion |
| Watchers, and native clients' watch streams | 3/128 of the budget: about 13,000 native watches for each GiB | the same |
| The program, sessions, kept results and connections | 160 MiB | the same |
| Keys and leases, with about 160 bytes each of overhead, or up to 370 for a lease with keys and an owner | the rest | the rest |

The proportion is that of the budget less the fixed 160 MiB, or more if `--max-request-bytes` needs it.

When the keys have used up their share, or pass `--quota-backend-bytes` (at most 8 GiB unless you set it), a write that
would grow them gets etcd's "database space exceeded" and raises the NOSPACE alarm. Reads, deletes, renewals and writes of
no greater size go on, as do [new leases and locks](../docs/quotas.md#a-full-store), and the alarm ends by itself when there is room. [Gauges, an alert and the log](../docs/monitoring.md#space) give warning.

Native clients that leave answers unread beyond their share, and peers that are catching up, borrow from the shares that are not in use. When over fifteen sixteenths of the heap's limit is live, the replica takes that back.
It closes the native connections that have most unread, cuts its log in memory to the usual tail, and ends copies that have stalled.

Two things hold the resident size to the budget:

- **The store returns memory.** Once it is over its share, it moves the survivors out of sparse pages, a slice at a time, and gives free pages back to the system.
  Below its share it keeps what it has freed, since touching memory again is slow. No result depends on any of this.
- **The Go runtime's memory limit** is kept at the budget less what the store has resident. Near it, collections come sooner and slow the replica down.
  If you set `GOMEMLIMIT`, that is used instead.

A few things have limits that do not follow from the budget, and no share of their own. They fit as long as the other shares are not all full at the same moment:
the one response by which each server's unsent bytes may pass their limit; a long read's 8 bytes for each key; the keys copied for counting at past revisions, up to an eighth of the history's limit; what up to twelve exports set aside of the sessions and
kept results; the buffers of many thousands of TLS connections (use `--max-connections` with a small budget); and the rounding of values over 16 KiB, by up to an eighth.
The kernel's socket buffers and page cache are not counted.

A relay's heap may take three quarters of its container's limit, or five eighths of the machine, less 48 MiB. `GOMEMLIMIT` replaces that figure.

| Of that heap | Beyond it |
|---|---|
| Two thirds may be live | It hangs up on new connections, which go to another endpoint. Give it `--listen-metrics-urls` for its probes. |
| Half for one response | The call fails, and says so. |
| What is free, for all responses of over a sixty-fourth | They wait at the replicas, and are read in turn. |
| A sixth for gRPC's messages, a third for watches, and less for each other queue | As at a replica. |

These can add up to more than the whole, if a full relay also meets floods of several kinds at once. 256 MiB hold about 8,000 gRPC clients with TLS and a watch.

| A container's limit | 512 MB | 1 GB | 2 GiB | 8 GiB | 28 GB | 32 GB |
|---|---|---|---|---|---|---|
| Values of 1 KB, with short keys | 100 MB | 290 MB | 720 MB | 3.7 GB | 15 GB | 17 GB |

[History](../docs/history.md) lasts five minutes, or less under heavy writes, and a watcher that falls further behind must read afresh. A store that is nearly full keeps little: with 15 GB in 32, about 2 GB.
