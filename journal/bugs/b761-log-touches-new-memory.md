# B761: a growing log waited for new memory

**Problem.** In the runs for [B760](b760-limit-sought-too-often.md), `write` alone took up to 52 ms, about 10 ms a megabyte, for seconds on end. A segment's new space was reserved on the disk but had no pages in the cache,
so each commit allocated them. We take the time to be the host's, supplying memory to a virtual machine at its first touch.

**Fix.** `Prepare` asks the kernel to cache the next segment's new space, 8 MiB at a time. That reads nothing, since the space is known to be empty. A recycled segment is left alone, since it would be read.

| Five replicas on ext4, for 43 s on a busy machine | Slow commits at each replica whose `write` took 5 ms or more |
|---|--:|
| Before, one run | 271 to 310 |
| After, four runs | 5 to 13; 1 to 6; 19 to 47; 19 to 52 |

**Not built.** Dropping pages once they are synced, or `O_DIRECT`, would need no new memory at all. But a catch-up from the log would then read a disk that commits need.

**Wrong guess.** That the same would cure the [collapses at 180,000 writes a second](../wake-ups.md) on tmpfs. There `fallocate` already supplies the pages, and this kernel clears them then, off the commit's path.
It took 31 to 51 ms a segment, and writing the segment 8 to 12. Populating it first cost 56 to 59 more, and writing still took 11.
At 10 ms a megabyte, though, one thread gets half of what that log needs, and the writer has to stretch its segment itself. Preparing earlier cannot make up a lasting shortfall.
Only a shorter log would, and it is kept [for as long as the history](../lean-checkpoints.md).

**That is still open.** One run on tmpfs wrote 190 MB/s in values of 8 KB, at a load average of 74. It refused 718 commands, all while the log was growing, and one replica's `write` took up to 207 ms.
Once that replica's segments were recycled, none of its slow commits spent over 2 ms there. Which call took the time was not traced. The next step is to time `stretch`, and to try preparing two segments at once.
