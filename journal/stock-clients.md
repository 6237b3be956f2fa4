# Getting etcd's own clients off a slow replica

**Problem.** An unmodified client takes turns among the replicas that it is connected to, so one slow replica in five
is its p99. The only lever is the connection. Figures are from the referee at 15,000 writes a second from 3,000 clients.

1. **GOAWAY on every verdict.** Bringing 3,000 gRPC connections back is dear, at both ends. Collections drew verdicts, the
   reconnections drew more, and healthy `mixed` at 20,000 a second failed 215,474 commands (5f2d716).
2. **GOAWAY on a lasting verdict** (1411baa). `mixed` is clean. A slow disk is left in 1.5 s and a lossy card in 1.4 s, with no
   failed call. With 5% of a CPU it never happened: the replica cannot even read its 3,000 calls a second, the loop waits
   seconds for its turn, and the goodbyes alone would take 6 s of its quota.
3. **The loop notices that it is starved, and hangs up on everyone.** It never ran often enough to notice. Not committed.
4. **A timer's goroutine notices**, since the runtime puts those first, with the verdict taken from reports as they come off the
   socket (`node.starvation`). Each connection's reader then hangs up with one system call, and parks (`etcdapi.Cut`). Recovery took
   3.2 s. The calls that were in flight fail, 6,689 of them, as they would have by timing out.

We kept 2 for the ordinary case and 4 for starvation, until [what follows](#a-transport-of-our-own).

At first 4 never let go of a client that only watched, since it sends nothing; a test caught that. Those now get 2, a few seconds later.

**A bug that 4 uncovered.** Its first version toggled, and parked connections piled up until the process had no descriptor
left for the log's next segment, and stopped. Any crowd of clients could have done that. The top descriptors are now kept from clients.

**The price.** A replica that has sent stock clients away refuses gRPC altogether, `Status` included, because any connection
that it accepts gets a fifth of the calls. `steadyhand status` and `/health` still answer.

## A transport of our own

**Problem.** With 4, `slow-leader` on 2 GB still failed 8,003 writes and took 5.5 s to recover from the CPU fault. A replica that was cut
off kept its clients. And 3,000 connections were 9,000 goroutines, which every collection scans.

**Options.** Tuning grpc-go was only reasoned about. It has no way to send one connection a GOAWAY, or to choose its last stream, or
to have fewer than three goroutines for a connection. `http2.Framer` keeps state and a buffer for each connection and wants to
block in a read, so the frames are parsed by hand; HPACK is the library's. The price is about 1,500 lines that face hostile input.
They have a limit on everything, and `FuzzClient` ran 108,000 inputs without a finding, which is not many.

All figures below are from single runs on a busy machine, with 300,000 keys. The first table is 20 s of `mixed` at 30,000 a second, without locks.

| | p99 ms | Stalled ms | Cores a follower | Cores of the clients |
|---|---|---|---|---|
| grpc-go (a854332) | 18.9 | 900 | 1.72-1.83 | 5.49 |
| ours, before 7eb8cbb was finished | 6.9 | 0 | 1.30-1.38 | 4.60 |
| ours, later, while the machine was noisier | 17.1 | 1,100 | 1.31-1.36 | 4.49 |

At full size, 2 GB and 43 s, one run of dd11201 had a p99 of 6.6 ms and no stall.
Of the table, only the cores are steady enough to trust. Two things were done for the clients' sake, and were not measured apart. grpc-go follows
each response with a PING to estimate the bandwidth, and we answer that only after 48 KiB. And we ask for no header table, which
every call's different timeout would churn. (The PING is now answered at once: see [http2-limits](http2-limits.md).)

### Moving calls, not only connections

A write can be moved only until it is submitted. So a replica that has answered no write for 50 ms holds new ones, and bounces them
if its peers then accuse it, or if it turns out to be cut off. A bounce costs one more call, and not a reconnection, so it needs no
lasting verdict. The danger is a client with nowhere else to go, which gives up after 100 attempts. So the replica remembers what it
has bounced: one that is merely accused takes a call on its third visit, and one that is cut off holds it for longer each time.

In the lab, at 1,000 commands a second with a follower cut off for 14 s, 2,052 commands failed before, and none after. That was
partly luck: writes submitted in the first 50 ms of a partition still wait for its end.

### The CPU fault

At 15,000 writes a second, with 5% of a core on the leader:

| | Recovery ms | Failed |
|---|---|---|
| GOAWAY with the exact last stream, after four pauses | 6,100 | 630 |
| after two pauses in a row | 3,950 and 2,200 | 0 |
| and written with `MSG_MORE` | 1,500 and 1,450 | 0 |
| and the loop waits until they are written (a rough version of 169a52a) | 700 and 1,100 | 0 |

We had guessed that one write for each connection would take a second. It took five, because the writer got only a share of the
quota. `MSG_MORE` leaves the sending to the kernel, which does it when the client next speaks or after 200 ms. That work is then
not charged to the process, so the gain comes from how the fault is injected, and a processor that is really slow would not show it.
**We took `MSG_MORE` out again.** The rows of this file that had it flatter the CPU fault; [baseline.md](baseline.md) has runs without it.

### The whole of `slow-leader`

| | Disk | CPU | Loss | Failed |
|---|---|---|---|---|
| before, on 2 GB | 2,550 | 5,450 | 2,450 | 8,003 |
| the first row above, with shorter faults | 600 | 6,100 | 1,350 | 630 |
| the last row above, but still accepting connections during the goodbyes | 0 | 4,450 | 3,700 | 0 |
| 169a52a | 0 | 1,500 | 1,400 | 0 |

The third run was noisy, with seconds of p99 up to 29 ms between faults. Its CPU and loss faults stalled for 1,700 and 1,600 ms;
the rest of those recoveries is later seconds with a p99 of 15 to 44 ms.

The 600 ms came from a leader that had just been replaced for its disk, so we were wrong that a slow disk delays nobody. We think that it gets no
entries until it has synced its successor's first. It now bounces calls meanwhile. The slow second that shedding used to cause went
when the goodbyes were paced.

**Still open.** Clients that are not etcd's Go client get none of the bouncing, since most would report it as an error.
The JSON gateway now answers `Status` during shedding; gRPC still cannot.

## The exact rules

[The manual](../docs/etcd.md#when-a-replica-is-slow) has what a user sees. These are the rules behind it, at cluster version 4.

| The replica | etcd's Go client | Other clients |
|---|---|---|
| has answered no write for 50 ms | New writes are held, for 1 s at most, so that they can still be bounced. | No change. |
| is accused by its peers, of anything but a slow disk | Calls for keys and leases, except RangeStream, are bounced, and the client repeats them on the next replica. One that comes back is served, and after two of those its client is mostly left alone. A call is not bounced if it has under 0.4 s left, or its request took a second to arrive. | No change. |
| is cut off from the majority, or its consensus loop has hung for a second | Calls that need a quorum are bounced, more slowly each time. Serializable reads are not. Keep-alives end, as do watches after a progress notice, and both resume by themselves. | No change. |
| has been slow for 1.2 s | As when it is accused. A client whose bounced call does not come back has been served elsewhere, and gets GOAWAY. Its reads and streams move, and its writes finish. Half a second later the calls that never arrived are bounced. From Linux 6.15, lost packets go to it again at least once a second, and its connection fails after 15 s of silence. Any other client's watch stream ends once 16 KiB of events pile up, and resumes at its next endpoint, unless it has a token or over 16 watches. One that comes back twice is left alone for a minute. | Those that watch [`steadyhand.NotSlow`](../docs/other-languages.md#without-a-relay) leave. |
| has round trips to those clients of over 1.5 times every other's, and 45 ms more, while no other is slow (Linux only) | The same, but any event ends such a watch stream. | No change. |
| is starved of CPU | As when it has been slow, but unread calls are bounced with the GOAWAY: 48, and as many as that client makes in 5 s, up to 1,024. Any more wait to be read, as do all those of up to 256 connections that have brought a RangeStream, Observe or Snapshot. | The same. If any client is sent away, new connections wait for up to 5 s. |
| is cut off or out of service, and gets a stream from a client that has logged in elsewhere | GOAWAY, and it is kept out for 3 s, so that its next stream goes there too. It must have seen a login on that connection, so a replica that gets nothing but the logins of a client's `KeepAlive` bounces one. Until then every other new watch is refused, and gRPC takes it to the next endpoint. | No change. |
| is starting or leaving, or is catching up and cannot [forward](../docs/etcd.md#when-a-replica-is-behind) | GOAWAY. Streams and reads end with `Unavailable`, and writes get 5 s to finish. | The same. |

Only a call that certainly has not been applied, or that is harmless to repeat, is bounced. As a rule gRPC repeats it once by itself, up to 256 KiB. Any other bounce costs an attempt, and a warning in the client's log. The Go client is known by the
`client-api-version` that it sends. The next connection of one that was sent away is left without a handshake, and let in at 1,000 a second once
the replica is well. Until then it is opened for 2 ms about once a second, or down to once in 15 s at a starved replica, and less often in a crowd. Calls that were waiting for it are served, and their client is let in. A client that makes no calls keeps its connection, and one behind an HTTP/2 proxy is not moved at all. A starved replica has no time to find out who has other endpoints, so one that has had 200 gRPC connections
bounces a call of each Go client beforehand, a few seconds after it connects. `--keep-stock-clients` turns all of this off.

**Under heavy packet loss, calls can still time out**, and a write's outcome is then unknown. A request or its answer may wait in TCP's retransmissions before the client has been sent away.
Writes that a replica has already taken wait while its links to its peers stall, so many clients can fail at once.
With each replica in turn losing 20% of its packets each way, [up to 3 puts of 60 clients timed out in most runs of 92 s, and 46 in the worst](last-changes-check.md#puts-that-time-out-under-loss).
