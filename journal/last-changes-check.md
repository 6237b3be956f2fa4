# A check of the last changes

An attempt, by a model that wrote none of them, to break the changes after 69d81463 that [the check of the promises](promises-checked.md) leaves out.
It used three real replicas and a relay, on loopback, on a machine with a load average of 60 to 80 on 32 cores. Each row is one run unless it says otherwise.

## `top`, the console and the metrics

| Promise | Check | Result |
|---|---|---|
| Callers and prefixes are named in 10 s | Both Go clients and JSON, directly and by a relay, with and without users | All 18 prefixes, each with its host or connection. |
| Holders, queues and frozen workers are named | Four processes queue for a lock, and are stopped. Two locks by JSON. | Four places, and all six expiries within 8 s. |
| The same for other clients | Node's `etcd3` | **Missed**, and fixed: [B891](bugs/b891-held-lock-called-free.md). |
| Only root sees names | No user, another user and a wrong password. The same by certificate. No user without a quorum, after a restart, and at an emptied replica. | Refused each time. No name in any metrics, and no value in `top`. |
| The console shows keys only on loopback | nginx's plain `proxy_pass` | **It showed them to any visitor.** They now need `--console-shows-keys`, and the same check gets none. |
| Keys stay text | HTML, terminal escapes, invalid UTF-8, a right-to-left override, NUL and 1 MB, in the terminal and in Chromium | Held. |
| It does not stall a replica | `--watch --interval 50ms` with 600,000 keys and up to 130,000 leases: 20 queues of 4,000, one of 50,000, and `--lock` on all those keys | No put failed. Their p99 went from 7 to 13 ms, and the worst took 61. One look took 0.07 to 0.83 s. Memory grew by up to 53 MiB. |
| It needs no quorum | One replica killed, and one frozen | It answered in 3 s, named what was missing, and exited with 1. |
| Bad flags and endpoints | 18 kinds | An error or a right answer for each. |
| A mixed cluster | One replica and one relay of 69d81463 | The others are shown. The old replica's note is obscure ("bad frame of kind 8"), and the old relay's clients count as the relay. |
| The console shows every replica's calls | TLS with a private CA | **Only its own**, and it says so. It has no CA to check the others with. The manual now says that. |

## Connections and the client

| Promise | Check | Result |
|---|---|---|
| A client may speak late | HTTP/1 and HTTP/2 after 1, 3.1, 6 and 12 s | Served. A silent one is closed after 13 s, and was after 10. Neither build speaks first. |
| Ordinary clients are not delayed | HTTP/1 with Nagle's algorithm | **40 ms on every connection**, and fixed: [B890](bugs/b890-nagle-waits-for-an-acknowledgement.md). |
| Balancers and other clients work | HAProxy's TCP and HTTPS checks, nginx's `grpc_pass`, curl and Node over TLS, and `TestPython` | Held. |
| A watch is postponed for 3 s at most | A stream of silent connections, or of handshakes that never end, twice | No delay from 200 silent or 20 unfinished a second. At about 400 unfinished, each newcomer's watch took 3.0 s, and under 10 ms on 69d81463. |
| No write runs twice after a dismissal | 60 of etcd's clients put new keys, while each replica in turn loses 20% of its packets, and later is also paused. Fourteen runs. | Of 1.2 million puts, none ran twice or was lost. Where second GOAWAYs were counted, a run had 13 to 28. |
| What a program keeps never changes | 32,000 values from answers and events, of up to 66 KB, directly and by a relay, twice | None was wrong or changed. Each use of a frame copies or decodes it. |

Under that loss a few puts still time out after 5 s. Three builds ran side by side, five times. That shows fewer slow puts than on 69d81463, but no fewer timeouts.

| Build | Timed out | Over 2.5 s, in the last three runs |
|---|---|---|
| 69d81463 | 0, 1, 0, 1, 1 | 31, 10, 11 |
| With the second GOAWAY | 2, 1, 1, 1, 1, and in earlier runs 0, 0, 1 | 5, 5, 6 |
| With B863's fix too | 0, 7, 1, 0, 0, and in an earlier run 5 | 16, 2, 6 |

The runs with 5 and 7 kept no traces, so the fault was staged again.

## Puts that time out under loss

Each run had its own network namespace, and lasted 92 s: 60 of etcd's clients, and six faults of 8 s, the last two with pauses. Three to six ran side by side on eight busy cores, and made 26,000 to 127,000 puts each.
The clients recorded every HTTP/2 frame. A put that had lasted 4.5 s was classed by what `ss` showed of both ends of its connection. Answers were not checked again.

| Build | Timed out, in each run | Client's back-off | Client's long round trip | Server's retransmission | Taken by the replica |
|---|---|--:|--:|--:|--:|
| 69d81463 | 7 2 0 2 1 2 2 0 3 1 1 1 3 3 1 1 2 1 9 4 8 | 10 | 11 | 17 | 16 |
| 7fac2bf7 | 0 0 2 1 1 6 1 4 2 1 1 1 1 2 0 1 0 2 1 0 0 | 7 | 15 | 5 | 0 |
| That, without the listener's options, the second GOAWAY or the cap | 0 2 0 1 0 1 6 2 0 1 0 46 1 2 | 4 | 3 | 5 | 50 |
| With B880's fix, run apart | 2 1 2 1 0 0 12 0 0 1 1 23 | 3 | 5 | 6 | 29 |

- **A run with 7 shows no regression by itself.** 69d81463 had 7, 8 and 9, and twice as many in all as 7fac2bf7.
- **One kind seemed to have grown**, where the client's kernel takes the round trip for over 0.4 s. These runs are too few to show that, but a test of 5,000 new connections did. The listener's options were the cause, and are gone: [B880](bugs/b880-new-connections-under-loss.md). So a silent client is again closed after 10 s.
- **Nothing points to the second GOAWAY or the cap.** Of the 27 at 7fac2bf7, one had had a first GOAWAY, and none a second. In the run with 23, twenty had both, but the replica had already read their puts.
- **The bursts are writes that the lossy replica had taken**, mostly in a fault's first two seconds. In the four logs that were read, its links to its peers then stalled on and off for seconds.
  It went back and forth between `cut off` and `welcoming`, and called itself healthy while its peers still held it slow.

**The bursts are not fixed, and have no test.** 69d81463 has them too, but the two largest were on later builds, and 7fac2bf7 had none. They are too rare to compare builds by. Peers' ports never had the listener's options.

## Changed tests

None that existed at 69d81463 has a weaker assertion.

| Test | Change |
|---|---|
| `TestTheDocumentsNameRealTests` | It drops two pages that now name no test, and adds six. |
| `TestPrometheusSeesASlowDisk` | It also checks gRPC's series, and that five prefixes are absent. |
| `TestTheChartRefusesBadValues` | One replica is now allowed, and has a test. Two are refused. |
| `TestASalvageKeepsLaterWritesOrListsThem` | It now waits for the leader to apply each key. A leader that lags is left to `salvage`'s own tests, which set the lag. |
| The chart's probes | They drop TCP and HTTPS, which no manifest uses now. |
| Helpers in `rawtcp`, `client` and `salvage`; the layers; `TestAwaitFlushedWaitsForEveryShard` | The same assertions, over as many cases or more. |

## Not tried

Unix sockets, IPv6, Java's clients, the `via` of a forwarding replica, the lobby under a CPU limit, and runs of over two minutes.
