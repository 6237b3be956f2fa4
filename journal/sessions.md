# Remembering results

**Problem.** Commands are forwarded again after a leader change and hedged by clients, so copies are
routine. Each must run once and give its first result, with bounded state, and without a round trip
to open a session. The options below were reasoned about, not measured.

**Forgetting safely.** Whenever state is dropped, something coarser takes over that refuses:

| Dropped | When | A copy then gets |
|---|---|---|
| A result | the client acknowledges it | `ErrForgotten` |
| A result's body | it is over 2 MiB, or the oldest beyond 64 MiB in all | `ErrResultDropped` |
| That stub | the oldest beyond 262,144 in all, or as many results in one session | `ErrForgotten`, as do the session's lower numbers |
| A session | idle for 5 minutes of logged time, or the oldest beyond 100,000 | `ErrForgotten`, by its `born` |

A session records the `born` floor when it opens, and not afterwards. Otherwise forgetting one client
would refuse the slow commands of all the others. A `born` later than the entry's own index is refused,
because it would raise the floor above what honest clients can know.

**A session's results are in a B-tree.** A ring indexed by sequence number lets one far-off number
take any amount of memory. A map has no order for releasing. A sorted slice is linear when a replica's
lent session has tens of thousands in flight out of order. The tree is logarithmic, not constant, but
is a single node for ordinary clients. With it, a put allocates only its 8-byte response.

The hash covers each result's length but not its bytes, which keeps it cheap for large results.
