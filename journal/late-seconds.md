# The late seconds were the leader's collections, made five times worse by the clients

**Conclusion.** A garbage collection delayed a busy leader's work by 20 to 30 ms. Every client then hedged, and up to all of them dialled another replica, which turned that into 100 ms or more.
Four changes deal with it: collections are shorter and take fewer cores, a replica declines a hedge that it would answer no sooner, a client pings before it dials, and a slow disk no longer moves clients at all.
[who-leads.md](who-leads.md#on-real-replicas) has the full-size runs, and [the data file](data/late-seconds.txt) every exploratory one. Those are single runs on a noisy machine: only differences of about twofold mean anything.

## The problem

After the [new routing](routing.md), `two-slow` and `peak` had isolated seconds with a p99 of 60 to 130 ms, and so missed the 5 s. No replica logged anything, and the simulator showed nothing.

They came every 5.5 s. A log line at each collection put nearly all of them on the leader's. To make them frequent, we ran 90,000 a second on three replicas: 28 windows in 260 were over 25 ms, the worst 122.
**With hedging switched off, 2 were, and the worst was 33.** So there was a trigger and an amplifier.

## The trigger

The runtime's trace of a collection showed:

- marking for 25 ms on one processor, and then sweeping for 60 ms on two. One is the runtime's sweeper. The other was our own call of `runtime.GC`, which sweeps too.
- the goroutines that write to peers, and the log's writer, runnable but not running for up to 25 ms. A sweeper yields to the global queue and finds itself there again, so its processor never
  steals work or polls the network. The loop and the flusher kept the other two.

A leader at this load needs 2.7 of its 4 cores. One sweeper fits beside that, and two do not. So the runtime now starts collections itself, at a percentage that we keep adjusted, and it has two more processors than there are cores.

| Windows over 25 ms, of 260, with hedges declined | 4 processors | 6 or 8 |
|---|--:|--:|
| Collections asked for | 18 | 10, 12, 13, 16 |
| Started by the runtime | 17, 7 | 7, 5, 10, 20, 26 |

The last two figures had other changes and other work beside them, so the choice rests on the trace as much as on the table.

With that and the changes below, a leader's collection at 100,000 a second still gave a p99 of 30 to 80 ms. Its loop is then about 80% busy, so a slowdown that lasts for a whole sweep builds a backlog.
The least that a collection can cost is its marking, about 40 ms of one core. Sweeping 640 MiB costs 70 to 100. So the heap now grows by twenty times what has to be scanned, which is about 160 MiB here,
and up to the old figure where there are many more connections. In `peak`'s first burst the share of calls over 13 ms fell from 1.6 to 3.2% in four runs, to 0.3 to 1.5% in three, of which most was the fault's onset.
A replica's peak memory fell from 3.6 to 3.0 GB.

Seven tenths of the live objects were the log's tail, at five to an entry. An applied entry now keeps only its data. That took perhaps a fifth off the marking, and by itself changed no p99.

## The amplifier

A hedge cost the second replica a read, two writes and its loop's time: more than the call itself. In a shared stall every call is hedged, so a cluster that was 70% busy could not clear its backlog
until the clients' four saved hedges ran out. That takes 130 ms, which was the length of the spikes. A budget for each client cannot bound what 3,000 of them do in the same 30 ms.

| Tried | Result |
|---|---|
| One saved hedge, not four; hedges after 15 ms, not 8; their answers written last; a second flusher | 19 to 27 windows, against 28 |
| **The second replica declines a hedge if it is as late itself, unless the first replica is silent** (package `hedge`) | Chosen. Simulated, a frozen leader at 180,000 a second costs a p99 of 17 to 21 ms in that second, against 27. Nine real ones cost 39 windows, against 54 on a noisier host. |

We considered having replicas tell waiting clients to hold on, but that is a write for every late call, at the flusher that is already behind. We also considered pushing news of a silent replica to its clients
in place of their timers. That is free in a shared stall, but cannot reach a client whose link is the fault.

Declining was not enough. Counting dials showed up to 3,000 in one spike. A client dialled a third replica when its hedge went unacknowledged for 5 ms, taking both replicas for stopped.
But it had never asked the first, which was usually running and merely waiting for the leader. Now it pings that one first. In the model of a fleet, a frozen leader caused 212 dials among 2,000 clients, and now causes under 20.

## Slow disks keep their clients

A verdict against a disk used to move all clients off that replica, though it answers from memory as quickly as any. With two slow disks that put all the load on three replicas, for nothing.
It could not stay before, because after a change of leader Raft sends a follower nothing until its first acknowledgement, which waits for the disk. Now that first acknowledgement goes at once ([raft.md](../docs/internals/raft.md)).

## Wrong guesses

- **That an early acknowledgement may cover any committed entry,** since it cannot commit anything. Two seeds in 4,800 applied a wrong entry. The leader also caps a heartbeat's commit index by it, so a follower
  with `--trust-disk` that crashed before its sync committed an old term's entry. It now covers only what is synced. The faulty form was never a release or the head of main.
- **That dropping the entries which a follower reports having is only message loss.** It is, but a leader that is probing sends nothing else. Four seeds never recovered.
- **That the simulator's slow leader covered two slow disks.** With both, a real handover stalled 40% of the calls for 120 ms. Raft ignores an append that begins before the follower's commit index, even if most of it is new.
  `TestTwoSlowDisksStallNobody` showed it in five seeds of six.
- **That smaller collections gain nothing.** They did not while every one could set off the amplifier, so we dropped the idea too early.
- **That a declined hedge should be refunded,** since on a busy host they use up the budget. Windows over 25 ms rose from 48 to 65 and 69; with no hedges at all there were 87.
- **That more processors alone would do.** They halved the spikes, and made no difference once hedging was off.

## What each rule is for

| Without | Fails |
|---|---|
| Declining hedges | `scenario.TestHedgesDoNotProlongAChangeOfLeader`: 27 ms |
| The ping | `routing.TestAFrozenLeaderCausesNoRushOfDials`: 212 dials |
| Taking the new part of an append | `scenario.TestTwoSlowDisksStallNobody`: 105 ms |

A review found that one client's slow calls could make an otherwise idle replica decline every hedge. It now runs one when it has taken no call for a while, and goes by that (`hedge.TestSlowCallsAloneDoNotKeepHedgesOut`).
Two of [its findings](test-changes.md) are open, and cost only time: a follower with a slow disk that loses an append advances by probes until its next sync, and the filter on repeats can drop the first append after an early acknowledgement.

The simulator has no garbage collector, so nothing but real runs holds the changes to collections. A leader still makes 2 KB of garbage a command, and no single source is over a seventh of it.
