# Thousands of connections on two goroutines, and when to collect

**Problem.** At 60,000 writes a second p99 rose to 17-50 ms every third second, and a change of leader that took
the protocol 10 ms cost clients 185 ms. All figures here are single runs on a shared virtual machine.

**Causes.** The spikes were collections: 16 to 54 ms each, with 110,000 live objects. Nearly all the marking was
the stacks of 2,400 goroutines, a reader and a writer for each connection. The slow change of leader was our own
announcement of it: each change of status (the verdict, "no leader", the new leader, every renaming of the resource)
woke 1,200 writers, which queued ahead of the loop and the peers' goroutines. Healthy replicas then looked slow, and
were convicted: 8 changes of leader for 3 faults.

**Choice.** `internal/server/native` reads every connection at rest from one goroutine with epoll, and writes from another,
answers before broadcasts. A connection gets a goroutine only while it must wait. Clients are told at once only what
makes them move. On a quiet machine (5f2d716) `writes` then had no second above 11 ms, and `slow-leader` had 3 changes
of leader for 3 faults. Keeping goroutines and pacing the broadcast would have cured the second symptom only; we did not build it.

**gRPC** still has three goroutines a connection, 9,000 in all, and its collections take 60 ms.

| Pacing, with 3,000 stock clients at 20,000 a second | Cycle | Every | Time that others spent assisting |
|---|--:|--:|--:|
| the runtime's, with a 384 MB ballast | 58-68 ms | 12 s | 93-143 ms |
| asked for after 640 MB of garbage, with no goal (`heap.Manage`) | 51-69 ms | 14 s | 46-116 ms |

Wrong guess: that a collection with no goal in sight would make nobody assist. A goroutine with no credit assists for
a fixed minimum, however small its debt, and there are thousands. We kept the second for its steady size and because
it needs no ballast. The cure would be an HTTP/2 server on the same poller, which [came later](stock-clients.md#a-transport-of-our-own).

**Huge pages** for the heap, with batches 500 µs apart instead of 300, took the leader's loop from 76% to 64% of a core
(the two were not measured apart). Sessions were the larger part: see [sessions.md](sessions.md).
