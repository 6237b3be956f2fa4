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

The relays' peak memory rose from about 560 MiB to 680. Most of that had come by 3, presumably because more watches then resume together.

For 7, one client connected 9,000 times, in batches of 1,500, to four relays in turn. These are medians of nine rounds, in µs of processor time for each connection.

| Listener's options | Connect | Greet | Read and reply | Close | The client in all | The relay (mean) |
|---|--:|--:|--:|--:|--:|--:|
| None | 30.6 | 13.1 | 12.5 | 13.8 | 69.9 | 103 |
| `TCP_QUICKACK` off | 29.4 | 9.2 | 12.2 | 14.0 | 66.2 | 105 |
| `TCP_DEFER_ACCEPT` | 26.1 | 15.1 | 12.4 | 14.2 | 69.0 | 88 |
| Both | 25.5 | 11.6 | 12.8 | 13.5 | 62.2 | 89 |

They have a price. A client that says nothing is accepted 3 s late. One that leaves Nagle's algorithm on, and writes its first HTTP/1 request in two parts, waited 40 ms, until [B890](bugs/b890-nagle-waits-for-an-acknowledgement.md).

## What failed

- **`TCP_QUICKACK` by itself** was landed and taken back. With the relays behind, a greeting's answer mostly took over 40 ms, so a timer sent the acknowledgement anyway: 45,393 times, against 16,195.
- **We first dismissed `TCP_DEFER_ACCEPT` unbuilt**, since it moves work to a later and busier moment. The table shows that this was wrong.
- **Deferring for one second** was too short. A generator that was slower than that was sent its SYN-ACK again, 1,479 times in one run.
- **Holding watches for a fixed time after a shard was behind** was not built. Clients that register a few hundred at a time would each wait it out, whereas their handshakes end at once.
  Clients that never finish a handshake can hold newcomers' watches for 3 s, as 128 busy ones already could, but they stop counting within 4 s.
