# The write path's ceiling

**The aim was 1.5 times the writes a second of `dd9a6d4a`, and the gain is 1.1 to 1.2.** From 1,000 connections nothing shows, where the aim was 1.35.
At 60,000 writes a second, the median and the processor time are unchanged, where the aims were 0.8 and 0.85. A put allocates fewer objects than it did, but as many bytes.

[gathered-input.md](gathered-input.md) has later trials and figures.

The builds that were timed also [used each call's objects again](#what-was-not-kept), which was then taken out, and lacked the slice for answers.

## Method

The floods offer a million puts of 1 KB a second to five replicas of four cores, for 5 or 6 s, on 300,000 keys drawn by Zipf's law. They keep 60,000 calls waiting, and check no answers.
Each run has a new cluster, disks in memory and a sync of 1 ms. Rates are thousands a second.

Rates come from a virtual machine that ran nothing else, though its host did. The first two runs on each such machine touch fresh memory, and reach half to three quarters of the later ones. They are marked †.
Profiles come from a very busy machine, where one build's rate varied by a quarter. **So no change below has a gain in rate of its own,** but for those that had a switch. The others have only their share of a profile.

## Why replicas stopped at three cores of four

No loop seemed to be full, since none used over 0.7 of a core. There were three reasons.

1. **The loops were full, by the clock.** In the runtime's trace each was running for 0.64 to 0.85 of the time, and its thread had a core for about half of that.
   The kernel had it waiting behind another thread, for 3 to 5 ms at a time.
2. **The kernel leaves cores idle while threads wait.** In three traces of its scheduler, a replica's cores were idle for 19 to 22% of the time. For 9 to 17% of the time a thread of that replica was waiting on another of its cores.
   Nearly every wake-up went to an idle core if there was one, so it is that a core which falls idle takes no work from the others.
3. **The state loop held about a millisecond of work,** two entries, and only the consensus loop could give it more. So each ran dry whenever the other waited.

Beneath those is the memory. A load that misses the caches takes 195 to 265 ns on these machines. A copy of cold bytes runs at 10 GB/s alone, and at 5 to 8 with ten at once.
So each pass over a cold value costs 0.1 to 0.2 µs, as does each object of a call, and a replica makes about a dozen passes. The log and the history also grow into fresh pages throughout such a flood, since no checkpoint ends in its first 15 s.
That costs 0.5 µs a write for the log alone, and 2 µs for each of the two where the host has to supply the pages. Reusing the log's files cannot help until some are released.

## What was changed

Microseconds for each of the cluster's commands, in profiles of three replicas. A replica's own calls are a third of those.

| Change | Before | After |
|---|--:|--:|
| Commands are decoded into reused objects, and the place of a later one is prefetched | 0.31 to 0.34 | 0.08 to 0.14 |
| A count by session spares the look-ups of other frontends' commands | 0.37 to 0.40 | 0.16 to 0.18 |
| A connection at its limit of calls is read 64 KB at a time, and not 5 | 0.31 to 0.42 | 0.11 |
| The log, the leader's appends and a follower's check share one CRC of an entry | two passes, of 0.07 to 0.2 each | one |
| A record is framed for the disk without first being joined | 0.09 | 0 |
| Frames from peers, and batches, go into buffers that are not cleared first | 0.05 to 0.09 | 0, but the copy now takes the misses |
| Calls are prefetched when the loop takes them, and before they are answered | | not separated from the noise |
| The leader's filter of duplicates is prefetched | | likewise |

In the store, `BenchmarkFullEntries` had its variants take turns in one process. Asking for each body two commands ahead, and not for 32 at once, gained 2 to 3%.
Looking at a put's present version once, and hashing a session once, gained 4% of a put whose data is all in the cache.

**These add up to over a sixth of a replica's time, and about a twentieth came back.** The five replicas took 7.8 to 8.6 µs a write each before, and 7.4 to 8.1 after.
As [in the store](store-per-command.md), a wait for memory that is removed in one place mostly turns up in the next.

Objects allocated for each further put in a batch, in the cores of three replicas together, fell from 4.4 to 1.45. The native server allocates three more. Two tests hold those figures.
**The bytes are still garbage:** each replica allocates an entry, and the copy of each batch that it was filled from. By their sizes, those are five sixths of it among five replicas, so collections should be about as frequent as they were.
Using an entry's memory again was not built. Peers' queues, the disk's and the donors' all refer to it, and one mistake would send a peer wrong bytes under a right checksum.

## The switches

| Build, with 24 connections | Runs | p99, ms |
|---|---|---|
| `dd9a6d4a` | 158†, 303, 328 | 616 to 706 |
| The first four changes, and the reuse of calls | 251†, 308, 326 | 362 to 576 |
| And 16 MB of entries with the state loop | 282, 359, 360 | 523 to 819 |
| And a fixed window of 16 MB | 324, 338, 379 | 341 to 402 |
| And no spare processors | 351, 388, 404 | 208 to 317 |

| On a second machine | Runs | p99, ms |
|---|---|---|
| `dd9a6d4a` | 154†, 322, 365 | 636 to 1,722 |
| All the changes, with 8 MB of entries with the state loop | 358, 390, 366 | 368 to 580 |
| And one entry proposed in a step. The next three rows add to this one | 251†, 355, 399 | 579 to 633 |
| No spare processors | 306, 376, 401 | 522 to 619 |
| A window of at least 4 MB | 376, 393, 374 | 216 to 233 |
| Profile-guided compilation | 352, 371, 354 | 532 to 678 |

| On a third, whose host took away up to 3.4 cores | 24 connections | 1,000 connections |
|---|---|---|
| `dd9a6d4a` | 174†, 343, 255 | 261, 158, 242 |
| All the changes, without the bounds on a step | 287†, 396, 315 | 268, 164, 269 |
| And values hashed on another goroutine | 339, 353, 383 | |
| And stores that bypass the cache, no spare processors, and a window of at least 4 MB | 365, 249, 405 | |

**The deeper supply is the one change with a clear gain, of 10 to 17%.** It also made the leader's steps longer, and that cost it its place in all three floods from 1,000 connections.
So steps are now bounded ([B1830](bugs/b1830-flood-changes-the-leader.md)). The bound on answers came after these runs, and has been measured only on the busy machine.

## What was not kept

[One patch](data/write-path-switches.patch) has the switches.

- **[Using each call's objects again](data/write-path-reused-calls.patch)** left no allocation for a call in the native server or the frontend, and **cost a flood of gets a fifth to a third of its rate.**
  Three replicas of two cores answered 405,000 and 362,000 a second with it, 485,000 and 401,000 without the frontend's part, and 498,000 and 524,000 with neither.
  Fresh objects lie in the order of their calls, so the processor fetches them ahead at every later stage. Reused ones are scattered, and no less cold. For puts, allocation fell by 0.08 µs and the answers rose by as much.
  We had expected a gain, and looked at gets only afterwards. A ring of calls for each connection would keep the order, and was not built.
- **[Hashing values on another goroutine](data/write-path-prehash.patch)** takes 0.15 to 0.25 µs off the state loop's 2.2, and adds a pass over cold bytes. The rate did not move.
- **Stores that bypass the cache** gained 0 to 4% of a put in the benchmark, and prefetches that do so gained nothing. They need assembly.
- **Profile-guided compilation** gained 3 to 10% in that benchmark, and nothing in the cluster.
- **Locking both loops to their threads** did not lower their time for a command, in two pairs of profiles.
- **No spare processors** gained 6 to 15% in one series and 1 to 6% in the next. The spare ones are there [for the tail](sweep.md), which was not measured.
- **A floor under admission's window** gains up to 5%, and is much fairer. A replica whose own state loop lags closes its window, though it is the others' writes that keep it behind, and its clients starve: that is the p99 of 600 ms.
  But a floor would fill a narrow link. With 16 MB, on the busy machine, followers became laggards and the leader changed several times.

## 60,000 writes a second

Three replicas of three cores had 1,000 connections. Cores are the mean of the three.

| Build | Median, ms | Cores |
|---|---|---|
| `dd9a6d4a` | 6.1, 5.4, 5.9 | 1.62, 1.53, 1.65 |
| All the changes | 6.1, 5.6, 5.6 | 1.66, 1.58, 1.62 |
| Near followers commit by themselves, as far ones do | 6.1, 5.6, 6.2 | 1.70, 1.63, 1.74 |
| No entry waits for a sync | 5.1, 5.2, 5.8 | 1.76, 1.79, 1.88 |
| No spare processors | 5.1, 5.4, 6.7 | 1.49, 1.55, 1.71 |
| No copies to followers, and the loop writes up to 128 KB to a peer itself | 5.0, 5.4, 5.7 | 1.37, 1.47, 1.53 |

Writing up to 128 KB, alone, gave 1.56, 1.75 and 1.60 cores on the third machine, against 1.65, 1.68 and 1.62. So the tenth that the last row saves is probably the copies, which [a link of 1 Gbit/s needs](fan-out.md).
An operator with a faster link gets that by giving `--link-mbit`. Of about 30 µs a write in a profile, 9 are clients' sockets and 4 are the scheduler, and nothing here touched those.

## 250,000 checked writes a second

The referee's one run, from 300 clients, **failed 3.1 million commands of 10 million, and changed the leader three times.** No answer was wrong. It lacked the bounds on a step, and was that machine's first use of so much memory.
Its generators were short of processors for 25 s of the 40, and the replicas used 2.7 to 2.9 cores each. `dd9a6d4a` was not run beside it.

## What is left

At 400,000 a second two limits meet. The state loop takes 2 to 2.3 µs a write, and a put costs the store 0.9 µs even when all is in the cache, spread over forty functions.
And the leader takes 8 µs in all, of which the kernel has 2.3. So a second thread for the store would gain little until the whole falls too.
The largest parts that can still go are a replica's own calls, at about 8 µs each over five goroutines, and the copies: an entry that referred to its batches would save two passes at the leader and one at a follower, but Raft wants it in one piece.

## With the owners and the client's waiting room

The referee's `writes`, at 250,000 a second from 300 clients, alternating `dd9a6d4a` with `ebfb14b4`. No answer was wrong. The host was busier for the old program in every pair, so the gain is smaller than it looks.
No run met the target, a p99 of 25 ms.

| Run | Seconds that cores waited for the host | Answered a second | Failed | p99, ms | Changes of leader |
|---|--:|--:|--:|--:|--:|
| Old | 229 | 133,000 | 4.68 million | never | 3 |
| New | 3 | 250,000 | 0 | 31 | 0 |
| Old | 25 | 228,000 | 869,000 | never | 0 |
| New | 14 | 250,000 | 0 | 34 | 0 |
| Old | 53 | 192,000 | 2.33 million | never | 1 |
| New | 36 | 248,000 | 90,152 | 2,142 | 0 |

Floods of the same two, on a host that took 3 to 11 cores, gave no ratio that can be trusted. In thousands a second, old and then new:
puts from 24 connections 103, 90, 261 and 146, 277, 407; from 1,000 connections 63, 142, 223 and 114, 102, 149; gets 459, 561, 1,341 and 617, 806, 805.
So a loss in the floods of gets, and of puts from many connections, is not ruled out.
