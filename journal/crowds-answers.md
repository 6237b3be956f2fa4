# A crowd's answers

## The problem

After [crowds](crowds.md), 17,510 to 60,560 calls still took over 5 s when 250,000 workers reconnected ([musts-measured](musts-measured.md)).
Profiles were flat, and did not say who was waiting for whom. So a temporary build counted, in each quarter of a second, what reached the relays, what they answered, and what was in each queue.

- Renewals spent 250 ms at most in the relay's loop and at the replicas. No SYN was dropped or sent again.
- **Up to 47,000 connections waited for the flushers.** A newcomer's answers shared the queue of events, where the flusher yields its core after every 16 writes. On a busy core that costs it the rest of its slice.
- Tens of thousands of watches began while renewals waited. A crowd comes in bursts, and the shard looked idle between them. Also, once any had been postponed for 3 s, all were let go.
- Collections took up to 15% of the relays' time in the last two seconds. The heap had shrunk when the workers left, so it was collected two or three times as they returned.

## What was built

The figures are from a smaller copy on a busy machine, one run each: 41,667 workers, three relays on two cores, and one core for the generators.
Its failed calls followed the machine's load, from 152 to 14,479 for the old build alone, so each change is judged by what it was aimed at.

| Change | Measure | Before | After |
|---|---|--:|--:|
| 1. Newcomers' answers have their own queue, ahead of events, and never yield | Most connections waiting for flushers | 16,128 | 5,037 |
| 2. A client's settings are read with its preface | Most sockets deferred while the last greetings arrive | 5,972 | 187 |
| 3. Watches also wait while 256 of a shard's clients are in their handshakes, and each has its own 3 s | Watches begun before the last stream arrived | about 9,900 | about 2,000 |
| 4. A relay's heap may grow by three times what it has lately lost | Collections' share, at the end of the storm | 8 to 15% | 2 to 4% |
| 5. New sockets are edge-triggered, so deferring one takes no system call | `epoll_ctl`'s share, likewise | 4 to 5% | 2.4% |
| 6. The setting that ends a client's header table goes with the first answer | Not timed. It saves one write for a client that makes a call | | |
| 7. A client is accepted with its greeting, which the answer acknowledges | Segments that only acknowledge, as `TCPPureAcks` counts them | 85,700 | 10,200 and 19,100 |

The relays' peak memory rose from about 560 MiB to 680. Most of that came with 3, presumably because more watches then resume together.

For 7, one client connected 9,000 times, in batches of 1,500, to four relays in turn. These are medians of nine rounds, in µs of processor time for each connection.

| Listener's options | Connect | Greet | Read and reply | Close | The client in all | The relay (mean) |
|---|--:|--:|--:|--:|--:|--:|
| None | 30.6 | 13.1 | 12.5 | 13.8 | 69.9 | 103 |
| `TCP_QUICKACK` off | 29.4 | 9.2 | 12.2 | 14.0 | 66.2 | 105 |
| `TCP_DEFER_ACCEPT` | 26.1 | 15.1 | 12.4 | 14.2 | 69.0 | 88 |
| Both | 25.5 | 11.6 | 12.8 | 13.5 | 62.2 | 89 |

They have a price. A client that says nothing is accepted 3 s late. One that leaves Nagle's algorithm on, and writes its first HTTP/1 request in two parts, waited 40 ms, until [B890](bugs/b890-nagle-waits-for-an-acknowledgement.md).
**Change 7 was later taken out**, since more calls timed out under packet loss ([B880](bugs/b880-new-connections-under-loss.md)).

## What failed

- **`TCP_QUICKACK` by itself** was landed and taken back. With the relays behind, a greeting's answer mostly took over 40 ms, so a timer sent the acknowledgement anyway: 45,393 times, against 16,195.
- **We first dismissed `TCP_DEFER_ACCEPT` unbuilt**, since it moves work to a later and busier moment. The table shows that this was wrong.
- **Deferring for one second** was too short. A generator that was slower than that was sent its SYN-ACK again, 1,479 times in one run.
- **Holding watches for a fixed time after a shard was behind** was not built. Clients that register a few hundred at a time would each wait it out, whereas their handshakes end at once.
  Clients that never finish a handshake can hold newcomers' watches for 3 s, as 128 busy ones already could, but they stop counting within 4 s.

## At full size: still missed

These ran on a 32-core virtual machine that ran nothing else, with 250,000 workers, 16 relays on eleven cores, and six cores for the generators. *Wait* is the seconds for which its cores waited for the host's.
The first six alternated, with the temporary counters and 14 s of load. The last three are the goal's own command, and met a very busy host. Times are p99s, in ms.

| Build | Wait | Failed | Generators' own lateness | Watches resume |
|---|--:|--:|--:|--:|
| `69d81463` | 88 | 21,633 | 4,726 | 9,051 |
| | 2 | 13,471 | 3,806 | 7,948 |
| | 14 | 17,882 | 3,974 | 8,667 |
| 1 to 3, and `TCP_QUICKACK` | 1 | 620 | 3,490 | 9,051 |
| | 7 | 15,254 | 3,974 | 9,051 |
| | 19 | 18,576 | 4,334 | 9,870 |
| `df799043`, with all seven | 1,675 | 45,438 | 4,150 | 15,896 |
| | 670 | 54,046 | 3,974 | 14,577 |
| | 679 | 194,373 | 6,129 | 21,527 |

**No run was clean, and these do not show that fewer calls fail**: among the first six, failures follow the generators' lateness in both builds. Watches resume up to 1.2 s later. Changes 4 to 7 have not run on a calm host.

A renewal that falls due as the storm begins has five seconds. In the two calmest runs, closing lasted until 2.5 s, and greetings were still arriving at 4.75 s with the new build and 5.25 with the old.
A generator needs nothing from the server for those steps, and must then still read, open its streams and read again. That leaves the relays a few tenths of a second at best.
Their queues at the end of the storm fell from about 49,000 connections to 32,000, which is from 0.35 s to 0.2. So the generators take nearly all of the time, but 620 is too near to call a clean run impossible.

**Next.** Run all seven on a calm host. Give the generators eleven cores, and the relays the same eleven as now. Let a resumed watch join a pool at once.

## Hostile clients

`lab attack` **has still not passed whole**. No trial crashed a replica, had a wrong answer or went over the memory budget.

| Machine | Passed, of 23 | Misses |
|---|--:|---|
| Shared, at a load of about 90, in two parts | 9 | 13 with a p99 of 26 to 227 ms, and two with an election. In `deleted-keys` the load was too far behind to send 28 commands. |
| The 32-core one, with a wait of 463, at `fda72664` | 20 | `visits-under-limit` at 25.3 ms, `anon-pinned-frames` at 30.4, and an election in `forged-headers`. No command failed. |

- `crowded-lease` and `copies-under-limit`, which [crowds](crowds.md) left in doubt, had 8.7 and 17.6 ms in the second.
- `forged-headers` had an election both times, so it ran alternately with `none` on the shared machine, at 8,000 commands a second. They had elections in 3 and 4 runs of 14. Serving the attacker was under 1% of a profile. So that is probably the machine.
- Six smaller trials ran once each beside `e153f93`, at a load of 65 to 98. The old build was too slow in two, and the new in another.
- The two slow trials of the second row were not traced.
