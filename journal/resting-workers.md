# Resting workers, broadcasts and crowds

A *worker* here is a gRPC connection with a stream of renewals, and a stream with two watches: one on a key that all share, and one on its own.

## The problem

One relay with 15,000 workers, at `861b0a1`:

- **Memory.** 158 MB of live heap and 247 MB of stacks, or 27 KB a worker. Each Watch stream had two goroutines. A stream of renewals had a third if it required a leader,
  as those of etcd's Go client do, and started two more for each renewal.
- **A change of the shared key** stopped all answers for 280 to 420 ms. The flusher had a queue for answers, but gRPC put everything in the other one.
- **Every event was decoded again for each stream**, only to see whether it refused a token: 6% of the relay's time.
- **Three loops visited every stream**: two for stalled calls, and one for a metric.

## What was built

**Handlers in place of goroutines.** A stream's `h2.Handler` is run by the shard: by the poller after it has read the connection, and by the flusher just before it writes.
A connection's handlers run one at a time, within one budget of work, so they need no lock, and a greedy client cannot keep the shard.
What a goroutine used to `select` on (no leader, cut off, shedding) is now looked at in each step, and the server wakes all streams when one of those begins.

**One account for a watch's responses.** They used to move from the backlogs' ledger to that of messages if it had room, and otherwise block their goroutine. Now they stay in the first until they are written.
Only a stream that ends moves what is left, or is reset. That removed `Interrupt` and `endWait`.

**Three queues, and a budget that tells a broadcast from a lone event.** With two queues, a worker's own event waited behind the whole broadcast. Comparing the address of the
encoded events would tell them apart, but not once a source interleaves its slices. So a shard writes 1,024 events at once and 20,000 a second without rests, and takes the others for a broadcast.
That has half of the flusher's time, which suits any processor where a fixed rate would not, or more if it would otherwise last over 0.7 s.

**New and closing sockets are deferred.** epoll reports sockets in the order in which they became ready, so one renewal waited behind 15,000 greetings or hang-ups.
The poller now has epoll stop reporting those, and reads eight in each round. Our first version removed and added them, and adding alone was a fifth of the poller's time. Limiting the rate of accepts was rejected without a trial:
it leaves cores idle while workers whose leases are running out wait in the kernel's queue.

With closing deferred, a relay that had 15,000 of its 20,000 descriptors in use accepted the returning clients before it had freed theirs. In one run 45,000 workers needed 51,709 dials, which we put down to that.
Accepts now wait while over a hundred sockets are to be closed, and two further runs needed 45,000.

We also held back the server's settings, to share a packet with its acknowledgement of the client's. Three tests have clients that wait for them before sending their own, and those hung, so it was dropped.
The last three runs of a reconnection below had it.

## Measurements

A quiet 32-core machine, on loopback: three cores for each of five replicas, eleven for all relays, and six for the generators. Leases last 15 s, the shared key changes every 10 s,
and there are 10,000 other commands a second. Every answer and event is checked. Runs last 20 s, and times are in ms. "New" is `b70d5a9e`, which also has [pools](watch-pools.md) and renewals in sets.

| | Renewals' p99 | Commands' p99 | A change reaches 99% | p99 of a worker's own events | Relays' cores | Relays' MiB |
|---|--:|--:|--:|--:|--:|--:|
| 40,000 on 4 relays, `861b0a1` | 295, 77, 84 | 271, 84, 77 | 566, 259, 322 | 418, 81, 96 | 4.4, 4.2, 4.0 | 2,409, 2,302, 2,340 |
| The same, new, alternating | 6.8, 6.5, 6.5 | 5.3, 5.0, 4.6 | 418, 418, 400 | 6.3, 6.0, 5.5 | 3.4, 3.4, 3.1 | 1,315, 1,376, 1,335 |
| 250,000 on 16 relays, new | 20, 19 | 16, 16 | 1,234, 1,182 | 148, 148 | 8.4, 8.4 | 5,687, 5,604 |
| without pacing | 26 | 18 | 1,182 | 644 | 8.5 | 5,513 |
| with a poller that sleeps 2 ms between rounds | 19 | 16 | 1,182 | 168 | 7.6 | 5,555 |
| with 48 MiB of garbage in place of 256 | 20 | 19 | 1,234 | 176 | 8.5 | 2,874 |

The variants are in [a patch](data/fleet-variants.patch), and each ran once. A third healthy stretch at 250,000, before the faults below, had a p99 of 27.

- **Pacing** gains little for answers, which the order of the queues already protects. It does gain for workers' own events. It costs about 100 ms of reach at 40,000, and none at 250,000, where the relays' cores are the limit.
- **The sleeping poller** saves 9% of the processor, and adds 1.1 ms to the median. It was not adopted. Each packet still wakes the runtime's own poller, in which every socket is also registered.
- **Less garbage** halves the resident size at no cost here. It was not adopted, because a relay that passes large values would mark all its workers five times as often, and that was not measured.

One bystander renewed every 2 ms at a relay with two cores, while 15,000 workers came and went. These are its p50 and p99, from one run each.

| | While they connect | While a change reaches them | While they hang up |
|---|--:|--:|--:|
| Sockets read in epoll's order | 31, 207 | 0, 3 | 0, 125 |
| New and closing ones deferred | 3, 23 | 0, 2 | 0, 12 |

Connecting took 1.1 and 1.2 s. On a busy machine, **handlers alone** took a relay with 15,000 workers from 405 MB of heap and stacks to 94 MB of heap.
Putting answers first within a connection, and ending the visits to all streams, were not timed by themselves.

## What was missed

| For each worker | Target | Now |
|---|--:|--:|
| Live heap | 8 KB | 7.7 KB; TLS adds 6.8, half of it in buffers that `crypto/tls` keeps to itself |
| Resident | | 23 KB |
| Processor time a second, with its part of the commands | 15 µs | 33 µs, about half of it in system calls |

A stream of renewals that has a token still has one timer at a relay, for the end of its receipts.

**All 250,000 reconnecting within a second is not clean.** In one run with four faults in turn, two starved replicas, a killed relay and the death of half the workers failed no call.
The reconnection lost no lease, but took 8.3 s, so 90,004 calls were over 5 s late.

We ran that at a fifth of the size, with cores in proportion, on a busy machine. It also took 8.3 s, and the generators' core was full throughout: two thirds in their own system calls, and only 6% in waking the relays.
With twice the cores for them, the relays are the limit, at about 300 µs for each connection with a flat profile. It then takes 6.1 s, and 5,098 calls are late.

[Holding back a crowd's watches](data/watches-wait-for-a-crowd.patch) until its connections are made cut that to 4,505 and 955, but the watches resumed 2 to 3 s later.
It was not adopted: it was still not clean, and one client that keeps connecting could delay every newcomer's first watch by 5 s.

**Next.** Accept into descriptors that the runtime does not know, and read the greeting on the poller. That would save a goroutine and about ten system calls for each connection, and let a sleeping poller really sleep.
Let a relay's garbage follow its rate of allocation.
