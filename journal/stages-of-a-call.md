# The stages of a call

## The problem

A put at a paused replica took 586 ms, and appeared nowhere: not in the log, not in `steadyhand top`, not in any histogram.
Calls were timed from the loop's taking them, and that put had spent its time in a socket. For a call that did appear, there was only a total.
So workloads that missed their targets were explained by guesses.

The aim was that a call's stages add up to its time, name the true cause and the replicas behind it, compare no two clocks, and cost 2% of throughput at most.

## Inside a replica

A follower sees three moments of a write: its entry arrives, is committed, and is applied. It cannot see whether the commit waited for a disk, a paused voter or the leader.

| Option | Outcome |
|---|---|
| Estimate from the disk delays in reports | Not built. An entry waits for between one sync and two, so the estimate can be off by half. It is used only for calls that time out, which have nothing better. |
| Put times in entries, or join the spans of several replicas | Not built. The first changes the log, and both compare clocks. |
| **Acknowledgements carry their sync's duration, and the leader passes on its account of each commit** | Built, as package `timing`. It takes three small fields that `dd9a6d4a` ignores, so it needs no cluster version. |

The leader ranks the voters by what they have acknowledged. The one that completes the quorum gives `sync`, and it and all behind it are named.
Whatever a follower waited beyond the leader's own wait is the leader's. `pause` and `election` are periods that the tracker remembers, and takes out of whichever stage they fell in.
Without `pause`, a replica that had been stopped would blame its leader.

`TestStagesNameTheCause` runs nine faults against puts, renewals and gets, at the leader, a follower and a far follower, in the simulator.

## Before the replica reads

The kernel says when a socket last received data (`TCP_INFO`), for a system call. A poller asks only if it has not caught up for 40 ms.

- That dates only the newest bytes, and on a busy connection those are always new. Older requests in a read are therefore spread evenly back to when the poller last caught up.
  An idle poller cannot tell idleness from a pause, so a timer makes it look every 20 ms for a second after any input.
- `SO_TIMESTAMP` was not tried. It needs `recvmsg` for every read, and TCP merges packets, so it was expected to be no better.
- A gRPC client that connects to a paused replica sends nothing until it is greeted, so its request is never in the socket. The wait to be accepted is added to the connection's first call.
  That is the case of `etcdctl put`.

The estimate has a known error. A put that was followed by its relay's pings was shown as `socket 540 ms, network 261 ms`, of a pause of 800 ms. The replica was named all the same.

## What went wrong

**Innocent replicas were named.** The first real test logged `socket 800 ms, leader 0.7 ms, sync 0.7 ms` with `waited_for=r1,r2,r3`, since the replica judged
what mattered by its own 2 ms. It is now told the call's age. The simulator has no sockets, and could not have shown that.

**Tracing every call cost far more than its benchmark said.** A trace took 330 ns in a loop, with no allocation, which was 3.5% of a read's processor time. In a cluster, reads fell by 17%.
The likely causes are that tens of thousands of waiting traces are never in a cache, and that gRPC took its connection's lock twice more. Neither was measured alone.

So a call is now traced only if it is in a weighted sample, or proves slow or large. Any other costs 45 ns. The tail stays exact, and counts become estimates.
The first version is commit `c9b51708`.

## The cost

Five replicas of four cores, on one machine of 32, with values of 1 KB. Each pair of rows was run alternately, in thousands of calls a second, in the order run.
The floods are open-loop, on 1,000 native connections. gRPC has 1,000 callers on six connections. No answer was checked.
A run marked * lost 8 s or more of processor time to the machine's host. The first run of each series had slow puts, for that or some other reason, and it was always the base's.

| | Flood of gets | gRPC get | gRPC put | Flood of puts |
|---|---|---|---|---|
| Base | 1481* 1714* 1916 1779 | 211* 215* 249 231 | 96* 115* 127 123 | 188* 281* 293 296 |
| Every call traced | 1400* 1479 1480 1493 | 190* 200 210 199 | 105* 116 117 113 | 237* 291 278 288 |
| Base | 1532 1823 1784 1678 1878 | 245 229 237 219 247 | 105 122 122 116 126 | 187 285 288 281 311 |
| Sampled, from 128 a second | 1800 1765 1569* 1745 1713 | 228 231 205* 227 232 | 125 124 111* 125 123 | 251 295 274* 305 299 |
| Base, on a slower host | 978* 1243 1191 1192 1247 | 173* 188 174 191 180 | 82* 101 99 98 97 | 137* 200 198 204 205 |
| **Sampled, from 64 a second** | 1123 1181 1164 1167 1194 | 176 172 175 178 193 | 95 91 98 97 105 | 190 194 204 192 216 |

For the last pair, the medians fell by 2.1%, 2.5%, 1.2% and 2.7%, and each is within the base's range. Without the first runs, the means fell by 3.4%, 2.2%, 0.9% and 0.0%.
So writes meet the aim as far as this can tell, and **reads at their ceiling miss it, at 2 to 3.5%**.

A profile of the sampled version gave about 0.7% of a flooded replica to the clock and counter of each call, and about 1% to the traces.
Each call's record is also 64 bytes larger, and gRPC has two. Packing that, or reusing the records, is what to try next.

## Spans

Spans are made afterwards, from a finished trace, on another goroutine. OpenTelemetry's gRPC instrumentation could not be used, since the server is not grpc-go's, and a span for each open call would allocate.
The price is that a replica's span is a sibling of its relay's, and not its child. Spans have no keys, since whoever reads a collector need not be allowed to see them.
