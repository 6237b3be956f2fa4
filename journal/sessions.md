# Remembering results

**Problem.** Commands are forwarded again after a leader change and hedged by clients, so copies are
routine. Each must run once and give its first result, with bounded state, and without a round trip
to open a session. The options were reasoned about, and measured only where numbers are given.

[session-shares.md](session-shares.md) has since divided the limits below by user, and [store-per-command.md](store-per-command.md) has given each session a ring.

**Forgetting safely.** Whenever state is dropped, something coarser takes over that refuses:

| Dropped | When | A copy then gets |
|---|---|---|
| A result | the client acknowledges it | `ErrForgotten` |
| A spilled result's body | it is over 2 MiB, or the oldest beyond 64 MiB in all | `ErrResultDropped` |
| That stub | the oldest beyond 262,144 in all, or as many results in one session | `ErrForgotten`, as do the session's lower numbers |
| A session | idle for 5 minutes of logged time, or the oldest beyond 100,000 | `ErrForgotten`, by its `born` |

A session records the `born` floor when it opens, and not afterwards. Otherwise forgetting one client
would refuse the slow commands of all the others. A `born` later than the entry's own index is refused,
because it would raise the floor above what honest clients can know.

**Small results are in the session itself.** At first every result was in a tree and on a global list,
and every session in a Go map and on a list by use. A benchmark with warm caches made that look cheap.
On a real leader at 60,000 puts a second from 3,000 sessions it took 3.6 µs of `Apply`'s 7 a command:
about ten cache misses, each waiting for the last. Now an open-addressed index leads to a 192-byte
session with room for four results of up to 24 bytes, and both loads are prefetched for a whole entry.
`BenchmarkColdEntry` imitates that leader; its numbers are in [store-layout.md](store-layout.md).

**The oldest session is found by a sweep.** Each use takes a number from a replicated counter. When the
oldest is needed, one pass lists about 2,048 with the lowest numbers; those used since are skipped.
That gives exactly the order that the list gave, so no answer depends on when a replica sweeps. A sweep
of 100,000 sessions with cold caches took 1.9 ms.

**Other results spill into a B-tree**, and onto a global list by age, at the old cost: errors, larger
bodies, and those beyond four. Sweeping for the oldest of these would have to visit up to 786,432.
A ring indexed by sequence number lets one far-off number
take any amount of memory. A map has no order for releasing. A sorted slice is linear when a replica's
lent session has tens of thousands in flight out of order. The tree is logarithmic, not constant, but
ordinary clients have none. A put allocates only its 8-byte response.

The hash covers each result's length but not its bytes, which keeps it cheap for large results.
