# Crowds of watchers

**Problem.** With 1,000 watchers of one prefix on 12 connections, 16 writers made about 1,100 puts a second, so events came at 0.9 times etcd's rate, and 0.7 through a relay.
The writers share those connections, and each waits for its answer.

**The cause was in the client, and we made it.** A put took 11 to 25 ms, though no loop of a replica was full. A profile of etcd's client showed 2.75 of its three cores busy, 30% of that in `select`.
Each response passes through three goroutines and costs about 7 µs, and each event in it only 0.7 µs more. We sent a response for every log entry, with 5 to 8 events. The answers to puts queued behind those in the client's scheduler.
etcd falls behind and then sends 14 to 34 at a time, so its lateness was helping it.

**The limit** is that client: 1.4 million events a second for each of its cores, with endless responses. Sixteen writers at 3 ms a put allow 5.3 million.

## Options

| | |
|---|---|
| Blame the flusher's pacer | The first guess, and wrong by reading: it counts connections, and twelve never use up its allowance. |
| Let the whole lane rest after a large round | Not built. A lock's event would wait for somebody else's crowd. |
| Merge responses in gRPC's sink | Not built. It would help neither the native protocol nor a relay's link, and the sink holds only 20 events for each of 83 watchers. |
| Let resting watchers lag, and read the history | Not built. Each would read all that everyone wrote. |
| **Only large groups rest, and keep the positions of their changes meanwhile** | Chosen: `watch/crowds.go`. |

A round that leaves a crowd waiting stays open, so the lane's own revision stays behind all that waits. Progress notices, places and demotions needed no new rule.
Three things did. A lagging watcher rejoins at what has been matched, and not at what has been delivered. A progress request ends the rest, since Kubernetes makes one for each consistent read from its cache.
And a stream that is ended during a rest tells each quiet watch its place, since it cannot have one notice for all.

## Each change's own gain

These were single runs of 1.2 to 2 s, on machines that were short of processor time, so trust the client's time for each event more than the rates. [width.md](width.md) has the alternating runs of the whole.

| Rest for each response; longest | Events in a response | The client's µs an event | Events a second |
|---|--:|--:|--:|
| None | 8.5; 8.8 | 1.8; 1.9 | 697,000; 636,000 |
| 30 µs; 10 ms | 12; 13 | 1.7; 1.6 | 786,000; 956,000 |
| 60 µs; 20 ms | 25; 21 | 1.3; 1.3 | 1,050,000; 826,000 |
| 150 µs; 50 ms | 47; 51 | 1.1; 1.1 | 876,000; 895,000 |
| etcd | 14; 18 | 1.8; 1.6 | 461,000; 549,000 |

We took 50 µs and 20 ms, since longer rests bought little. Watchers on 1,000 connections gain most, because each response there is also a packet.

**A relay got each event once for every watch.** It merges only light streams that keep up, and never two watches of one stream. Changing that would have touched its IDs, its pools and its moves.
Instead a frame may now say that its events are those of the frame before it, which the replica's writer sees by comparing addresses. Credit still counts them, so no limit changed.
With a relay of one core, in two alternating rounds:

| | Events a second | All servers' µs an event |
|---|--:|--:|
| Before | 614,000; 499,000 | 3.5; 4.7 |
| Crowds rest | 698,000; 613,000 | 3.0; 3.5 |
| Events cross the link once | 1,113,000; 1,017,000 | 1.8; 1.8 |
| etcd and its proxy | 557,000; 609,000 | 3.1; 2.6 |

Larger responses fill a sink sooner, and its other watchers then lag. Encoding for each of them was 12% of a replica's time, so those with the same events now share one encoding within a pump. That was not timed alone.
A sink of 2 MiB, in place of 512 KiB, was tried only in runs too noisy to tell, and was left out.

**Cost.** A range that 20 to 400 or more clients watch at one replica, and that changes more often than every 1 to 20 ms, has its events delayed by up to that long.
With 1,000 watchers and about 160 puts a second, the median event took 12 to 13 ms, where it took 4 to 6, and the client used under half as much processor time.
Lagging watchers seldom have the same events, so with large values each still encodes its own. A lone change, and every smaller group, waits for nothing.

**Tests.** `watch.TestWatchersGetEveryEventOrACancellation` now also draws crowds of one and two. `watch/crowds_test.go` has the bounds on waiting, and every test of `feeds` runs over repeated events.
