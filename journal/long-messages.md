# Long messages go in paced parts

**Until a connection has proved wide, a message of 32 KiB or more goes in parts, within a window that the receiver's acknowledgements open. Heartbeats, probes and rounds of reads pass between the parts.**

## The problem

[B89](bugs/b89-long-write.md) and [B213](bugs/b213-sparse-large-puts.md) were far worse than recorded on links whose queue holds 50 ms. Leaders were replaced for silence, and for links "full at 1 Mbit/s, having carried 38" that were all capped at 20.
The likely cause is that TCP, having seen round trips of microseconds, overflows such a queue. Each loss is then a silence, and each repair a burst of acknowledgements. Every read waited behind the write too.

## Results

Five real replicas in namespaces, on a machine with two to three times as much work as cores ([the program](data/links-bench.patch)). Beside the large puts went 25 small puts and 25 gets a second, with a timeout of 7 s. Each row is one run.

| Case | Build | New terms | Large puts failed | Small calls failed | Gets' p99, s |
|---|---|--:|--:|--:|--:|
| Ten puts of 1.4 MB at 16 Mbit/s | before | 28 | 8 | 390 | 7 |
| | | 29 | 5 | 329 | 7 |
| | parts | 0 | 0 | 0 | 0.30 |
| | | 0 | 0 | 0 | 0.40 |
| | parts, and the two fixes below | 2 | 0 | 0 | 0.36 |
| | | 3 | 0 | 0 | 0.42 |
| | | 2 | 0 | 0 | 0.55 |
| | and the third; four runs, on a busier machine | 0, 0, 1, 2 | 0, 0, 1, 0 | 0, 0, 3, 0 | 0.65 to 1.4 |
| The same, with the kernel's counts hidden | parts | 2 | 0 | 0 | 0.28 |
| | | 9 | 0 | 0 | 0.70 |
| | | 20 | 0 | 3 | 2.5 |
| | parts, and the two fixes | 1 | 0 | 0 | 0.38 |
| | | 6 | 1 | 8 | 0.33 |
| | | 4 | 0 | 0 | 0.38 |
| | and the third; two runs, on a busier machine | 10, 10 | 4, 3 | 19, 52 | 2.6, 2.9 |
| Fifteen of 1 MB at 20 Mbit/s, from our client | before | 20 | 2 | 178 | 7 |
| | | 22 | 0 | 0 | 4.4 |
| | parts | 0 | 0 | 0 | 0.31 |
| | parts, and the two fixes | 1 | 0 | 0 | 0.31 |
| | | 0 | 0 | 0 | 0.35 |

The runs without the kernel's counts showed why one change still led to many:

- A new leader sends on the write that the last one began, but did not say so, and was replaced at once.
- At 2 MB/s, a rate taken over 20 ms was out by a factor of two either way, which passed for a link that had narrowed. A slow link is now measured over 100 ms.

A third fault remained. In four shorter runs, three first changes came half a second after a write had crossed. The leader had stopped saying that it was sending one a second after the commit,
though its link stayed full until the last follower had it. It now counts from then. The changes in the later runs with the kernel's counts were for stalls of over 100 ms, which the machine really had.

## Options

| Option | Verdict |
|---|---|
| Frames alone | Not built. The socket takes the whole write at once, so nothing would be left to pass. |
| Heartbeats on the control lane | Not built. It passes the socket's buffer, but meets the same overflowing queue. |
| **Parts, paced by acknowledgements** | Chosen. The acknowledgements also show a full link through a proxy, and off Linux. |
| The same on every connection, always | Not built. A window that follows delay must not slow the log at a peak. So a connection that has carried a megabyte of long messages at 8 MB/s, or of others in a second, is never paced again. |
| The same for a catch-up's pieces | Dropped. They have credit of their own. With both windows a far follower took 57 s, against 32 and 49. |

The first version shrank its window to 4 KiB when the receiver was merely short of a processor, and so could never prove the path wide. On a machine with six times as much work as cores, 22,125 of 26,617 puts
then failed, against none with whole messages. A second pair of runs was lost in the noise, but `peer.TestABusyReceiverDoesNotPassForANarrowLink` shows it. A link spaces acknowledgements out and a busy processor bunches them, so the window is now at least twice the latest bunch.

Nothing passes more than 256 KiB of other messages, so probes still show a link that cannot carry its load. A leader whose link alone was capped was replaced at the first write.

## What is left

Without the kernel's counts, a machine that is short of processors takes in acknowledgements in bunches, and its link then seems to have narrowed.
Small writes still wait behind a large one, since the log has one order. Our client still hedges a large write.
