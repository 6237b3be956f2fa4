# A fleet that reconnects

## The problem

When 250,000 workers hung up and dialled again within two seconds, that took 8.3 s, and 90,004 calls were over 5 s late ([resting-workers](resting-workers.md)).

We ran `perf` on every process of a smaller copy, on a busy machine: 45,000 workers, three relays on two cores, and one core for the generators.

| Seconds | The generators' core | The relays' cores |
|---|---|---|
| 0 to 5 | full, and reads next to nothing: 35 µs to close each socket, 46 to connect, and about 12 to greet | 85% busy or more, closing and accepting |
| 5 to 9 | opens the streams, and reads the answers | full: streams, renewals and watches, in the order of their arrival |

- A relay spent about 400 µs on each worker in those ten seconds, with its ordinary work, and 45% of that in system calls. No function of ours had 1% to itself.
- On loopback a sender does the receiver's work in the kernel. About a sixth of the generators' first five seconds was *caused* by the relays: waking their threads, and Multipath TCP,
  which Go turns on for listeners.
- So no server could be clean by being faster at what it did. It had to cost its clients less, and do first what has a deadline.

## What was built

1. **Sockets that the runtime does not know** (`rawtcp`). Options are inherited from the listener, and a socket is registered for a blocking call only while that waits.
   Two simpler ways were rejected unbuilt. Giving a socket to the runtime at its first wait would leave every TLS connection there for life. Waiting on a duplicate needs twice the descriptors just when they are scarce.
2. **A crowd's input gathers** (`epoll`). With 4,096 sockets a poller leaves the runtime's, and looks every 2 ms unless it has a backlog. A listener does likewise after two connections in 2 ms.
   An earlier trial only slept, so each packet still woke a thread. This adds about 1 ms to a call's median, which is why smaller servers are left as they were.
3. **A relay's links make raw calls**, as peers' do. Each ordinary one woke the runtime's monitor, which was 9% of a resting relay.
4. **The settings wait for the end of the preface**, and share a packet with their acknowledgement. At first they waited even when no byte had come, and tests whose clients only listen hung, as they had once before.
5. **Garbage follows the rate of allocation** at a relay: two seconds' worth, between 32 and 256 MiB.
6. **Watches wait for a crowd.** A newcomer's Watch stream is not started while its shard has 128 sockets to read or write. Nothing waits unless the shard is behind, and then for 3 s at most.
   [The earlier patch](data/watches-wait-for-a-crowd.patch) was rejected because a client that merely kept connecting could hold them.

## Measurements

One relay with 15,000 workers, on a busy machine, one run each. These are µs of its processor for each worker, and differences under 15% are noise. The first row ran without `perf`, which flatters it.

| | Close | Connect, and join a pool | A renewal, at 3,750 a second |
|---|--:|--:|--:|
| `8f1d38b1` | 61 | 240 | 111 |
| 1 | 68 | 215 | 131 |
| 1, 3 and 4 | 59 | 229 | 117 |
| and 2, with 1 ms | 57 | 245 | 112 |
| and 2, with 2 ms | 54 | 250 | 99 |

We had expected 1 to save a relay much, and it does not: the time goes on missed caches, in the kernel and in our maps alike. The gain of 1 and 2 is the clients'.
5 and 6 were not timed by themselves. With all six, the smaller copy gave this, in one run each. The second has the full fleet's 41,667 workers for a generator's core, and the machine was less busy.

| | Generators closing and connecting | Watches resumed, p99 | Late calls | Relays at rest, µs a second for each worker | Relays' peak, KB for each |
|---|--:|--:|--:|--:|--:|
| `8f1d38b1`, 45,000 | 5 s | 7.3 s | 21,780 | 31 | 26 |
| New, 41,667 | about 3 s | 5.6 s | 0 | 24 | 16 |

Waking the relays fell from 13% to 3% of what a generator spends on a close.

Then a quiet 32-core machine, with three cores for each replica, eleven for the relays and six for the generators. `8f1d38b1` and the new build ran alternately, but **only once for each fleet**.
Times are in ms. No run lost a lease or an event, or had a wrong answer.

| | `8f1d38b1` | New |
|---|--:|--:|
| **250,000 on 16 relays, 15 s leases.** The first 7 s: renewals' p50, p99 | 5.0, 57 | 5.5, 19 |
| A change reaches 99% | 1,288 | 1,038 |
| Relays' µs a second for each worker | 36 | 23 |
| Relays' peak KB for each, over all the faults | 26 | 13 |
| All reconnect: late calls; p99 until the watches resume | 85,034; 8,300 | **24,601**; 10,307 |
| Two starved replicas, 10 s later: late calls; renewals' p99 | 0; 34 | 0; 238 |
| A relay is killed | 0; 367 | 0; 308 |
| Half of the workers die | 0; 34 | 0; 12 |
| **500,000 on 32 relays, 30 s leases**, for 12 s: late calls; renewals' p99 | 0; 77 | 0; 71 |
| A change reaches 99% | 2,363 | 1,822 |
| Relays' cores, of 11; MiB | 10.2; 11,117 | 7.3; 5,198 |
| **100,000 on 7 relays and 22 cores**, with two starved replicas: late calls; renewals' p99 | 0; 37 | 0; 29 |

The host took 25 s of processor time from the first old run, and 9 s from the first new one.

## What was missed

**The reconnection is still not clean at full size.** The generators' six cores were 95% busy or more for six seconds, which is about 140 µs for each worker, and a call is late after five.
In the smaller copy, waking the relays is now about 4% of their time, so a server has little more to take from it. The relays had a sixth to spare for the first three seconds, and nothing from the fifth.
Next: give the generators nine cores and each replica two.

**Watches resume 2 s later than they did.** That is the price of 6, and perhaps of 5: collections were about 7% of the servers' time in the smaller copy's storm, against 3% of the relays' before.
The last were still resuming when the replicas were starved, which may explain that p99 of 238. Next: let a resumed watch join a pool at once. It now gets a stream of its own at a replica first, and is then asked for again.

**8 KB and 15 µs.** The live heap is about 5.5 KB for each worker, and the rest is garbage and the program. Half of a resting relay's time is in system calls, and a quarter in Go's scheduler, since a renewal passes five goroutines.

**A million** was not run. At 500,000 the replicas use two of their three cores at most, and the relays two thirds of theirs, so we expect the relays' cores to stop it near 750,000 on this machine.

## Hostile clients

All 23 trials of `lab attack` ran with these connections, on a machine with a load of about 75. None caused a failed command or a wrong answer, and no replica passed 921 MiB of its 2,048.
The command still **failed**: 13 trials had a p99 of 25 to 91 ms, and four had an election. The trial with no attacker had 31 ms and two elections, so this says nothing about latency either way.
The first to repeat on a quiet machine are `anon-health-watches`, `anon-repeated-fields` and `anon-wide-txns`, at 86 to 91 ms.

Those 13 ran once more, at a load of about 80 and beside another large benchmark. Four passed, and the three above had 42, 33 and 19 ms. But `crowded-lease`, which had had 30 ms, had **460 ms and 835 failed commands**,
and `copies-under-limit` just before it had 127 ms. The latency rose and fell over six trials in a row, which points to the machine, but that is not shown. Repeat those two as well.
