# Wake-ups, and the tail at 180,000 writes a second

**Problem.** At 60,000 writes a second the replicas used [27% more cores](zones-and-peak-measured.md) than at `e153f93`. At 180,000, p99 was 80 ms.
A follower used 2.4 cores at the first rate and 3.1 at the second, so most of the cost did not depend on the commands. It was messages, and the threads that each one wakes.

Unless stated, runs are the referee's, with five replicas of four cores on a quiet 32-core machine whose host sometimes takes cores away (*steal*, in seconds). Times are in ms.

## Fewer messages and wake-ups

| Change | Why it is nearly free |
|---|---|
| A. The leader proposes one entry for each sync, or for each 2 ms | Later entries only waited for the sync under way, at every disk. |
| B. The loop sleeps through calls, batches and copies until it can use them | A copy is of use only when its append comes. |
| C. The loop writes short messages to peers itself | A write costs less than waking its sender. |
| D. After a batch of several calls, a frontend waits 800 µs and not 400 | The batch would mostly wait at the leader. |

One build had a switch for each. These are single runs of 9 s on 100,000 keys, with 42 to 50 s of steal in each five. None failed a command.

| `writes` with | Cores, in all | p50 | p99 |
|---|---|---|---|
| none | 11.69, 12.14 | 5.88, 5.29 | 12.59, 11.38 |
| A | 10.86 | 5.46 | 9.81 |
| A, B | 10.30 | 5.48 | 9.92 |
| A, B, C | 9.63 | 5.54 | 9.43 |
| **A, B, C, D** | **8.64, 8.73** | 5.59, 5.95 | 9.19, 10.84 |
| A, B, D | 8.91 | 5.25 | 8.75 |
| all, with 1,200 µs (not kept) | 8.30 | 6.23 | 11.53 |
| all, with one entry for each commit (not kept) | 8.54 | 5.94 | 10.36 |

`mixed` went from 12.00 cores to 9.99, with a p50 of 3.74 and 3.94, and a p99 of 7.25 and 7.26. `writes -rtt 2ms -link-mbit 1000` had 7.11 cores and a p99 of 16.98, where full-length runs had 9.3 and 18.
Two later changes were not timed alone: rounds of reads keep D's pace, and C stops at 16 KB and not 32, which took its share of the loop at 120,000 a second from 25% to 17%.

## The tail

Each stage recorded its longest step and its busy time, second by second, in a full run at 180,000 with A to D. Its p99 was 111.

| Worst replica | Seconds 4 to 6 | The nine worst, from 26 on |
|---|---|---|
| Slowest write | 23 to 25 | 137 to 396 |
| State loop: share of time busy; longest step | 0.63 to 0.67; 4 to 7 | 0.77 to 0.90; **18 to 32** |
| Consensus loop | 0.76 to 0.79; 5 to 6 | 0.76 to 0.83; 4 to 9 |
| Longest write and sync of the log | 9 to 15 | 8 to 20 |
| Collections a second | 4 to 5 | 4 to 5 |

So it was not the collector, the disk or the exports. It began when the history was full. One tick then trims 18,000 records, and `TidyAfter` allowed fifteen records for each command, in case they were tiny.
So freeing came in bursts, ahead of applying. It now stops at a quarter more bytes than were written, and prefetches 64 records at a time, which also cut it from 0.56 to 0.37 µs a command.
The leader also checksummed and cut each entry once for each follower. Doing that once took it from 0.58 to 0.22 µs.

Two other runs collapsed, to 140,000 a second, with writes and syncs of up to 150 ms and the state loop not full. They were that machine's first to touch so much memory. That is the suspect, and is not proved.

## Afterwards, in turn with `e153f93`

Every run is here, in order. `writes` lasted 14 s on 300,000 keys, and the runs at 180,000 were whole. No answer was wrong. Steal covers all the runs of its row, and the second row's also those of the next section.

| Commit | Steal | `writes`: cores; p50; p99 | `-rate 180000 -clients 300` |
|---|--:|---|---|
| `e153f93` | 88 | 10.23; 7.99; 493 | |
| this | 59 | 10.14; 7.84; 42, with a change of leader | |
| `e153f93` | 25 | 9.77; 4.87; 8.46 | |
| this | 65 | 9.08; 6.98; 15.08 | **681,601 failed**; 162,904 a second; three changes of leader |
| `e153f93` | 6 | 9.90; 4.67; 8.21 | |
| this | 25 | 8.57; 5.24; 9.13 | none failed; p50 12.5, **p99 26.4**; 13.3 cores |

Cores are now below `e153f93`'s, by 13% at best and not a third. **Latency at 60,000 is not shown to be as good, and 180,000 still misses 25 ms.** The clients are also cheaper than in the last section.

## Overload, and more cores

`lab run peak-writes --replicas 3 --keys 300000 --duration 10s`, once each, with no violation. Its clients neither retry nor back off.

| Cores a replica | Offered | Answered each second | Cores used by the busiest |
|--:|--:|--:|--:|
| 4 | 250,000 | 250,761 (25 failed; p99 364) | 2.63 |
| 4 | 330,000 | 298,614 | 2.90 |
| 4 | 600,000 | 302,554 | 2.77 |
| 8 | 600,000 | 298,574 | 3.22 |

Twice the load lowers nothing. **Eight cores add nothing**, since a serial stage is full before four are.

## Microseconds for each command

From 4 s of `perf` at 120,000 writes a second, with 300 clients, 500,000 keys and a full history, on a busy machine. `e153f93`'s are of three replicas at 130,000 on another day, so they compare only roughly.

| Stage | Leader | Follower | `e153f93`'s leader | Roofline, estimated |
|---|--:|--:|--:|--:|
| Clients' sockets | 4.2 | 4.1 | 7.5 | 2.3 |
| Consensus loop | 3.8 | 3.4 | 3.2 | |
| State loop | 2.6 | 2.9 | 3.7 | 1.4, with the log and checkpoints |
| Peers' sockets | 2.0 | 2.2 | 2.2 | 1.1 |
| Scheduler | 2.9 | 2.9 | 1.7 | |
| Log | 0.7 | 0.8 | 1.3 | |
| Checkpoint files | 0.4 | 0.4 | 0.9 | |
| Collector | 0.3 | 0.3 | 0.4 | |
| All | 17.2 | 17.2 | 21 | 4.8 |

Of the follower's state loop, applying is 2.0, freeing 0.4 and exporting 0.4. Half of that waits for records' headers, so copying values off the loop would gain under 0.2, and was not built.

**The next bottleneck** is the two loops, which are about equal. The consensus loop spends 5 µs on each of its own calls, spread over the backlog, admission, encoding and the answer: that belongs in the connection shards.
The state loop mostly waits for memory. Only hashing and parsing, 0.2 µs, can easily leave it.

## A table of calls, which lost

The frontend's map was replaced by [a table whose links are the calls](data/call-table.patch), so that adding one allocates nothing and most misses cost one load. In `BenchmarkWrites` on a busy machine a write took
207, 199 and 201 ns with the map, and 171, 201 and 263 with the table. With 16,384 unanswered it took 279, 350 and 236, against 282, 479 and 317. In a replica's profile the look-ups took 0.26 µs a command with the map, and 0.27 with the table,
which the profile above has. The map stays, and so does the allocation of each call.
