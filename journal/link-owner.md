# One owner for a replica's link

## The problem

Appends, probes, answers and catch-up shared one queue for the link, beneath the process. On links of 200 Mbit/s, 30,000 mixed commands a second with 66,000 for 5 s
failed about 200,000, changed the leader three times, and had not recovered 21 s later. The queue that load made drew verdicts, clients left those replicas, and the rest carried everybody.
Giving the quorum's packets a higher `SO_PRIORITY` cut that to 12,000 to 43,000, which showed the cause. A cloud's shaper ignores priorities, so the queue has to be in the process.

## The design

Package `linkowner` has it, and [docs/overload.md](../docs/overload.md#the-link) the order and the floors.

- **The scheduler keeps no queue** (`bandwidth`). Each class may add to a backlog of its own depth, so priority follows from arithmetic, and each flusher keeps the queue that it had.
- **The rate is learnt from markers.** Asking the kernel about thousands of clients' sockets every 4 ms is too dear. But the device sends in order, so an acknowledgement from a peer proves that all that went to clients before it has left.
- **Only the device's queue counts as a full link.** Data that waits in a socket may wait for loss, distance or a frozen peer. Holding answers back cannot cure those, and would harm clients that know no other replica.
  The cost is that a shaper outside the machine is not seen, and needs `--link-mbit`.
- **The owner stands aside** after a second in which nothing waited, and paces again only after a new measure. A remembered rate would throttle a link that had mended while its clients were away. The detector does remember it.
- **The quorum's messages never wait; new writes do.** Holding appends in the process would delay the probes behind them just as the device does.
