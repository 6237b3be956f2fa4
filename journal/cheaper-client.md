# A cheaper client, and a cheaper generator

**Problem.** At 180,000 writes a second from 300 clients, the referee's process used 10.3 of its 12 cores: 57 µs a command. Its own pings waited 4 ms for a core.

Each client has 600 calls a second, 1.7 ms apart, and stands for a machine, so they may share no poller. Calls so far apart share a packet only if one waits.

## Options

Referee `writes -rate 180000 -clients 300`, for 12 s with 300,000 keys, on a quiet 32-core machine. The replicas are those of `8f1d38b1` in every row. No answer was wrong.
Each row is on top of the last that was kept. [The experiments](data/client-pacing-experiments.patch) had switches for them.

| | Clients' cores | Ping's p99, ms | p99, ms |
|---|---|---|---|
| `8f1d38b1` | 10.23, 10.30, and 9.15 in a run that collapsed | 4.5, 4.0, 11.5 | 65, 41, and 202,120 failed |
| **Writes are raw system calls** | 9.95 | 3.1 | 72 |
| **Reads too** | 9.89 | 3.0 | 37 |
| Packets at least 2 ms apart | 9.66 | 1.8 | 29 |
| 4 ms apart | 8.48 | 1.1 | 27 |
| **As far apart as the least that a call takes, up to 4 ms** | 9.08 | 1.9 | 39 |
| **And the hedges' timer is put off with each packet** | 8.78, 8.79 | 1.4, 1.4 | 35, 30 |

A profiler had been attached to the run that collapsed, and to those with 37 and 35. Raw reads gain no more than the noise here. The median stayed between 9 and 12 ms in all, and pacing saved each replica 0.15 cores.

A fixed 4 ms is cheaper, but would make a read of 0.5 ms nine times as long. With the bound that was kept, a call takes twice its best at most.

**When to pace.** We wanted no delay in a process that has cores to spare. Yielding before a write, as gRPC does, gathers only calls that are already runnable, and so none here; it was not built.
So each client reads the process's CPU time, at most ten times a second, and paces from 70% of its processors down to 50%. The experiments had 60% and 35%, and the final code has not been timed on the quiet machine.

**Cost.** A few callers in a closed loop, in a process that is busy for other reasons, lost up to half their rate until [B751](bugs/b751-paced-for-other-work.md). A lone caller never waits, and sixteen leave at once.
A process that is kept from its cores by others does not look busy. It still gathers behind an overdue answer.

## In an overload

The profile of the collapse had 23% in the scheduler's timer. Each answer made room in the window, and so started a timer and a goroutine, which grew its stack to send one write.
The reader now sends those writes, once it has handled all that it has read. A client also keeps 32 finished calls for reuse, where it kept 8.
Together, in `BenchmarkPutInAnOverload` on a busy machine, a call with its echo took 43, 39 and 36 µs of CPU time before, and 36, 34 and 32 after, in turn.

## What is left

Shares of the 8.8 cores, from one profile of the last row:

| | Share |
|---|--:|
| The referee's own code: its schedule, values, contexts and records | 15% |
| Go's scheduler. Of each command's three wake-ups, two are the referee's; each packet adds two | 17% |
| Writing to sockets, which over veth includes the replica's receiving | 20% |
| Reading from them | 8% |
| The client's own code, with its callers' sleeping and waking | 28% |
| Growing the stacks of timers' goroutines; the pacer's has since been made to last | 3% |
| Not attributed | 9% |

So the referee's own work is about a quarter, or 12 µs a command. The client's code has no part above 5%. Its steps take many times what they do in a benchmark, probably because 300 clients' state is never in cache.

**The replica's side was left alone.** With one replica, 200 clients and 30,000 mixed commands a second, `sendto` was 20% of its time and `recvfrom` 6%, at one call for each packet. All of package `native`'s reading and writing beside them was about 6%.
With five replicas, and starved clients that gathered their 150,000 writes a second, those three were 1.7%, 1.7% and 2%. Only fewer packets would gain much, and the client decides that.

## Bare clients

For higher rates the lab has clients that are one connection each, written once a millisecond. They run the lab's usual commands as coroutines, so the record and its check are the same code.
Callbacks would have needed each command written twice. They neither hedge nor retry, so they say nothing of faults or overload.

These are single runs of 5 s, with 30 clients and one replica, on a busy machine. No answer was wrong. The full rates are untried.

| Offered | Answered a second | Generator's cores | µs a command |
|---|--:|--:|--:|
| 60,000 writes, through the library | 42,500 | 1.46 | 34 |
| 60,000 writes, bare | 60,700 | 1.01 | 17 |
| 150,000 writes, bare; the replica was the limit | 97,100 | 1.24 | 13 |
| 150,000 mixed, bare | 148,400 | 3.02 | 20 |

The profile is flat: 16% is system calls, 13% allocation and 12% decoding.

## B650: an overloaded client stayed with a frozen replica

Since [B570](client-storms.md) no hedge was free in an overload. With none saved, and no verdict (a relay gets none), a call waited for 2.5 s of silence.
Such a call now pings both replicas, and is hedged for nothing if its own stays silent while the other replies. `TestAnOverloadedClientWithNoHedgesLeftLeavesOnlyAFrozenReplica` fails without that.

The first fix reused the pings of bulky calls. Those are sent for each call, so a stall would have caused hundreds a second from a client. It also needed other calls' answers, which a full window does not bring.
Still open: if all of such a client's replicas freeze together, it waits as before.

## The router's parts

`client.router` had 105 methods. The pool of connections, the table of calls, sessions, retries, admission, the window and the account are now types of their own, and it has 53.
`routing.Fate` says what follows an inconclusive answer, for the client, the relay and the simulator. So the simulator's check that a refused write is never applied now tests the rule that real clients use.
Its callers still choose replicas by their own cruder rules, which send more duplicates than a real client would.
