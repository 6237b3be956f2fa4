# B129: four fixes let a replica hold memory that its budget does not set aside

**Found by** a review of the fixes of B8, B32, B35 and B58. The last section has the fix, and the others the attempts before it.

**How it showed.** At first only by arithmetic; the last section has it in a real process. A replica of 512 MiB with its keys at their limit, and six addresses leaving native and gRPC answers of 6 and 20 MB unread,
peaked at 358 MiB, and at 388 when it was full of leases. No peer was copying from it.

**Cause.** At 5 GiB a replica may hold, beyond what `budget.Plan` reserves: 200 MiB of writes' unread results (B8), 200 MiB of answers beside
an overdraft (B58), 20 MiB of replies for full watch streams (B32), 75 MiB of gRPC's overdraft (B125, B173), and 512 MiB more of log while a peer ends a copy (B35, B158).
They take the garbage's room, of which only 80 MiB is left when every other queue is full. With the keys at their limit too, the resident size can pass the budget.

Leases also took more than they counted for, which is fixed ([B209](b209-lease-memory.md)).

**Fix.** None. These were considered:

- Reserving it. 5 GiB leaves the keys 2,520 MiB, and two million of 1 KB need 2,518, so they would no longer fit. At 512 MiB the keys would have about 10 MiB.
- Dividing the present room for unsent bytes in three. A replica of 512 MiB would have 7 MiB for all native answers, and would turn away ordinary ones, which is B8 and B58 again.
- Lending only what the keys do not use. A full store could then run no write that returns keys, and under heavy writes no peer could end a copy (B158), which is worse.

Reserving it was then tried, counting the garbage's last eighth towards it. The test passed, but a replica of 512 MiB refused to start, for want of room for keys. The keys' share fell from 376 MiB to 205 at 1 GiB, and from 2.5 GiB to 1.6 at 5 GiB,
so an upgrade would have put a full store over its limit. `TestFiveGiBHoldTwoMillionKeysAtFullSpeed` and `TestEveryBudgetLeavesRoomForKeys` failed, and the change was not kept.

What is left to try is to refuse these loans while the live heap is near the runtime's limit. That would not make the arithmetic true, since an answer that has been queued cannot be taken back when other queues fill.
Until then, leave the machine a fifth more memory than the budget, as the default does outside a container.

**Cost.** None.

**Test.** A test of the arithmetic was expected to fail.

**Under a real limit.** A lone replica in a cgroup of 512 MiB, with its keys at or near their limit, peaked at 307 MiB under large writes, large reads and 300 unread watches over gRPC. With 16,000 TLS clients it peaked at 407 MiB.
Each ran once. Unread native answers beside a stalled copy were not tried, so the arithmetic stands.

## Seen at last, and narrowed

Three replicas had 488 MiB each, so a budget of 439, and were filled to their limit with values of 20 KB. One was then given these loads, each added to the last for 12 s.

| Added | Its peak in MiB, in three runs | With the change below, in two |
|---|---|---|
| Named swaps from ever new sessions; twelve addresses that leave native results and ranges unread; 100 unread gRPC clients | 399, 403, 405 | 400, 404 |
| An emptied peer that runs for 7% of the time while it copies | 424, 408, 407 | 400, 405 |
| Four native and four JSON clients that list, for 24 s | **killed**, 455, 450 | 430, 421 |

A profile showed a holder that the arithmetic lacks. The heap had 139 MB of results, of which 64 MiB may be kept. An export holds on to those that it began with, which probably explains the rest. Responses had 72 MB.

**Change** (`node.awaitRoomFor`). Every response of 1 MiB or more now asks the measured heap, and not only an oversized one. If over seven eighths of the runtime's limit stay live for 2 s, the read gets "too many requests".
That is the cost. `node.TestAResponseWithinItsShareStillNeedsRoomInTheHeap` fails without it.

**What was left.** This bounds only what can be refused. Results of writes that have run, and the log for a peer, cannot be, so the sum can still pass the budget.
Keeping fewer results on small budgets was considered. It would weaken what retries are promised, and was not built.

## Loans that can be taken back

Every attempt above assumed that what has been queued must stay. But all of it can go, at a price far below that of a killed replica: a client whose connection closes retries, and a peer's copy begins again.

**Fix** (`node/loans.go`). When over fifteen sixteenths of the runtime's limit is live, the replica

- closes the native connections with most unread, until the rest are within their share;
- cuts the log in memory to its usual tail;
- ends the exports that nobody has asked about for a second, with the results that they hold.

What cannot be taken back now fits by arithmetic. Trying that at every budget showed that the replies for full watch streams did not, from 20 GiB. They are now limited to 64 MiB.
The few things that docs/capacity.md lists as having no share are as they were, such as the results of an export that is getting on.

**Cost.** Nothing until the heap is that full. A closed client can then lose a result that was too large for the cluster to keep, and gets `ErrResultDropped`.

**Tests.** `budget.TestWhatCannotBeTakenBackFitsTheBudget` replaces the expected failure, which added up the loans too. It fails without the limit on replies.
`native.TestARecallClosesOnlyTheClientsBeyondTheLimit` and `sim.TestTheLogThatIsKeptForALaggardCanBeTakenBack` show each loan return.
