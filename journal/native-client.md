# The native protocol and its client

*Parts of this entry are out of date: native connections now [carry credentials](security.md), and [one timer](client-backlog.md) sends all of a client's hedges.*

## Problem

Thousands of clients must not notice a slow replica, must not add to an overload, and must cost
little. A prototype had shown that unary gRPC cannot carry 60,000 commands a second and that
length-prefixed protobuf on TCP needs about 60% of the client CPU of a gRPC stream, so the framing
was taken as given at first, and [tested later](#against-a-grpc-stream). Unless a figure says otherwise, it comes from the package's tests, which run
real servers over scripted backends in simulated time (`testing/synctest`), with a 3 ms command.

## Decisions

**The caller drives its own command.** It encodes, writes and times its hedge itself. The write is a
single non-blocking system call, and only what the socket refuses goes to a goroutine. A standing
writer for each connection would be simpler, at one more hand-over for each command; that option was
only reasoned about. TLS connections always take the goroutine. Measured: a 1 KB put allocates
1,975 bytes in 12 objects (`BenchmarkPut`), which includes the caller's timeout context and clientv3's
copy of the value. With 1,000 clients in one process, each took 41 KB of heap, 31 KB of stack and 7
goroutines, including two stand-in server connections and the idle gRPC channel.

**Routing is recomputed, not stepped.** Every event records a fact and calls `reroute`, which grades the
connections and derives what to close, dial and call home. There are no transitions to forget.

**Whose verdict counts.** Any connection may accuse home. Notices are ranked by term and applied index,
and one from a replica that a better informed one accuses is ignored. Taking the latest notice
instead would let a slow home's routine notice undo the verdict against it.

**Moving without a verdict takes three lost races.** A race counts only if the other replica answered
promptly, and commands that waited together count once. In a change of leader everyone is late, so
nobody wins: ten 40 ms stalls moved nobody and caused no dial. With home frozen, three writes take
about 12 ms each and the rest 3 ms.

**A third replica is dialled only after 60 ms.** Sooner would have most clients dial during every change
of leader. The price: when both connections freeze, the first write takes 60-65 ms and the next
two under 25 ms. A ping answered off the replica's loop could tell the two cases apart; not built.

**Retries: 5%, a probe every 0.9 s, and doubling once it is calm.** A plain ratio cannot clear a backlog
quickly, and paying for retries with successes amplifies a partial overload. So successes pay only
after 0.5 s without a failure. One client, 200 writes over a 10 s outage, one run:

| Outage | Copies received | Backlog cleared in |
|---|---|---|
| everything refused, or every second copy | 223-224 | 0.82-0.87 s |
| everything held, then answered | 219 | at once |
| no leader, refusals with a 50 ms retry hint | 105 | 0.82 s |

A client that sends much less than 20 commands a second exceeds 1.2x in an outage, because the
bursts and probes do not shrink with its rate. Renewals have a budget of their own.

**An abandoned write pins its session.** Later writes take a new one, so the result stays available to
`WithIdentity`. The identity carries a checksum of the request: without it, reusing the context by
mistake would silently skip writes. A write waits for an index heard in the last 5 s from a replica
with a leader, so it is not born too old. Sending a forgotten write again under a new identity was
rejected: a replica forwards a command more than once, so one copy sent does not mean one copy logged.

**Our own Watcher, with one stream for each watch.** clientv3's repeats a revision on resuming, drops the
server's reason for a cancellation, and buffers an unread watch without limit, which would defeat flow
control beneath it. The cost is a hidden progress request every 1-2 s for each quiet watch.

## Against a gRPC stream

A gRPC stream would pass through proxies and meshes, and give other languages a generated transport. So the same frames were
also carried on one bidirectional stream for each connection (commit `d4ca8ff`, removed by the next), with everything above them unchanged.
gRPC got its best case: no decoding, fixed windows, all waiting frames in one message, and sending on the caller's goroutine, which real use
could not allow, since a frozen peer would block it.

Real clusters in the lab: three replicas on three cores each, 2,000 clients on seven, and 30,000 commands a second of everyday traffic on
50,000 skewed keys. The two ran side by side, changing cores between rounds, and each figure covers six seconds. No answer was wrong and no command failed.
The clients' cores include the lab's own work. The runs were made before the commit was rebased, with TLS on the client connections only.

| Three rounds | p50, ms | p99, ms | Cores of all replicas | Cores of all clients |
|---|---|---|---|---|
| Frames on TCP | 2.8, 2.5, 2.9 | 10.1, 5.9, 10.3 | 3.9, 4.0, 4.0 | 2.9, 3.3, 2.6 |
| gRPC | 3.4, 2.7, 3.1 | 38.6, 30.2, 21.7 | 4.4, 4.7, 4.7 | 3.3, 3.5, 3.7 |
| Frames on TLS | 2.7, 2.8, 2.8 | 9.5, 9.5, 9.6 | 4.0, 4.2, 4.1 | 3.0, 3.5, 2.8 |
| gRPC on TLS | 3.5, 3.0, 3.2 | 152.9, 24.3, 38.3 | 4.9, 4.9, 5.2 | 3.9, 3.5, 4.0 |

Earlier, five replicas were given 60,000 a second from 3,000 clients on nine cores, twice each, with other work on the machine. On TCP no command failed, and
p99 was 17 ms and 1,386 ms. On gRPC the clients fell behind for good both times, and only 27,000 and 18,000 a second were answered.

**Choice: frames on TCP or TLS.** gRPC costs about a fifth more CPU on each side, which is less than the prototype had led me to expect, but it has
at least twice the p99. I suspect the collector, since each connection adds goroutines at both ends, but did not profile it.

## What went wrong

The first watch loop blocked on handing a response to the application, so a watch with a busy reader
neither moved nor kept its place fresh. A test that read late exposed it. A watch now carries on
until 256 KB are unread.

## Known gaps

- `GetStream` is one range in one chunk, so both sides hold the whole result.
- Native connections carry no auth token and ignore `DialOptions`.
- Like etcd, a replica does not answer a progress request for a watch that starts after its revision.
  So after a move, `RequestProgress` can wait for the next write.
- A reader tries its socket once more before it sleeps, as Go's `net` always does: two reads a command.
