# The cost of an idle replica, and of each kind of call

The aims were an idle replica that costs no more than etcd's, and half of etcd's CPU time for every kind of call.
**The first is missed by a factor of over two. The second is met only for small calls over gRPC.**

All figures are for three replicas with `GOMAXPROCS=6`, on loopback without TLS, with data in memory. The 32-core machine had a load average of 75 to 170,
so rates meant nothing, and CPU times vary by a quarter. The generators counted errors (none), but checked no values, and chose keys evenly.
"Before" is 05a5f384. "After" also has the other changes up to 0343f794, forwarding among them.

## Idle

CPU time and wake-ups are from each thread's `schedstat`, over 5 s. Each figure is one run's middle replica.

| | Before | After | etcd |
|---|---|---|---|
| A replica's cores | 0.112 / 0.116 / 0.121 | 0.046 / 0.054 / 0.074 | 0.021 / 0.022 / 0.029 |
| Its wake-ups a second | 2,580 / 2,410 / 2,360 | 860 / 1,010 / 1,080 | 460 / 450 / 420 |
| A relay's cores | 0.028 / 0.031 / 0.043 | 0.008 / 0.006 / 0.009 | under 0.0001 (gRPC proxy) |
| A replica's cores at one put a second | 0.21 | 0.17 | 0.02 |

Before, `perf` gave 40% to Go's scheduler, 28% to its monitor thread, and under 4% to `Replica.Step`. So the cost is in waking, and not in the work.
Six jobs had their own timers: steering, notices, the memory limit and spare segments (50 a second each), the heap's pace (20) and the CPU quota (5).
The uplink's sampler ran after nearly every step; with the packet counts, that made 590 `getsockopt` calls a second.

| Change, each on top of the last; one run, all side by side | Cores | Wake-ups a second |
|---|--:|--:|
| Before | 0.072 | 1,890 |
| `idle.Gate`: those jobs run twice a second, when the loop is awake anyway | 0.044 | 1,050 |
| Short reads and writes to peers are raw system calls, which leave the monitor thread asleep (not with TLS) | 0.038 | 860 |
| Idle probes go with the leader's heartbeat (**not adopted**) | 0.035 | 770 |
| etcd | 0.018 | 410 |

The gate is stirred by a client's request, a change of status, a long message to a peer, a checkpoint, and any report that accuses this replica.
That last is seen by the connection's reader, since the loop may be what is slow. Probes, heartbeats and verdicts are unchanged.
One thing is later: a process that is starved *while idle* does not time its first pause, so `Starved` may need one pause more.

Options that lost:

- **Aligned probes** ([patch](data/aligned-probes.patch)). I expected packets to merge, but there were 548 a second against 534, probably because a sender writes the echo
  before the loop has made the probe. The gain is within the noise, and it changes the core's timing. It has not been through the simulator.
- **Probes in proportion to traffic**, not built. Silence counts from the interval that a report promised, so each millisecond added to it is added to failover.
  That is why one call in five seconds still brings the full 200 probes a second.
- **One processor while idle**, not built. A slow sync would hold it, and look like a slow loop.

What is left is some 560 packets a second in the cluster against etcd's 125: 20 probes a second between every pair, their echoes, and 20 heartbeats against 10.
Each direction has its own connection, so no TCP acknowledgement travels with data. Next: hold an idle step's messages until it ends, with the patch above; then let an idle probe serve as the heartbeat.

## Calls

Microseconds of all the servers' CPU time for each call, through etcd's client or HTTP/1, in three alternating runs of 2 s. Rows with a relay had one run, beside etcd's gRPC proxy.

| Call | Before | After | etcd | etcd ÷ after, by medians |
|---|---|---|---|--:|
| Get of 100 KB, 48 callers | 395 / 350 / 352 | 395 / 321 / 356 | 556 / 593 / 604 | 1.7 |
| Put of 100 KB, 48 callers | 2,775 / 2,604 / 2,251 | 1,898 / 2,038 / 2,288 | 3,077 / 3,156 / 3,403 | 1.5 |
| Get of 1 KB, 64 callers | 104 / 131 / 109 | 88 / 109 / 90 | 243 / 269 / 251 | 2.8 |
| Put of 1 KB, 64 callers | 214 / 254 / 289 | 244 / 201 / 210 | 407 / 430 / 477 | 2.0 |
| JSON get of 1 KB, 16 callers | 820 / 900 / 890 | 798 / 900 / 928 | 1,386 / 1,514 / 1,402 | 1.6 |
| JSON put of 1 KB | 1,076 / 1,075 / 1,173 | 1,094 / 1,172 / 1,152 | 1,568 / 1,504 / 1,592 | 1.4 |
| JSON get of 100 KB | 2,732 / 2,013 / 2,949 | 2,052 / 2,257 / 2,469 | 2,924 / 2,751 / 2,917 | 1.3 |
| JSON put of 100 KB | 8,667 / 6,620 / 7,765 | 7,075 / 8,896 / 6,894 | 8,910 / 7,781 / 9,663 | 1.3 |
| Relay, get of 100 KB | 826 | 685 | 1,421 | 2.1 |
| Relay, put of 100 KB | 3,902 | 3,714 | 4,688 | 1.3 |
| Relay, get of 1 KB | 196 | 160 | 636 | 4.0 |
| Relay, put of 1 KB | 299 | 301 | 786 | 2.6 |

A value that is read is copied three times: from the arena to the response, from that to frames, and into the kernel. Two changes were made in `h2`.
Neither was timed by itself, so their own gains are known only as their shares of the allocation before.

- A response of over 64 KiB got a goroutine with a new buffer, which it grew by appending: 118 MB for 251 MB of values. The buffers are now pooled. **CPU time shows no gain.**
- A large request grew by appending (32% of all bytes allocated), and a read that began amid a frame was copied whole (6%). A request that has been charged in full
  is now allocated once, and only the cut frame is copied.

Next: in short runs, first touches of memory are much of a large put (a fifth in `index.NewRecord`; half of one cold JSON run). A JSON request is scanned by the gateway's gauge,
by `encoding/json` and by `protojson`; the gauge could mark the ends of messages in place of the second. Our own client was not measured.
