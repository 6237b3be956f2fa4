# B760: checkpoints sought the disk's limit every three seconds

**Problem.** The referee's `writes -disk-mb 125 -clients 1000` had [seconds with a p99 of 43 to 50 ms](../disk-share.md).

**How we knew.** A build logged each commit of over 15 ms, and the pacer's state. On a disk of 125 MB/s the limit climbed to 140 to 180, was cut to 105, and was back within three seconds.
Each time, two or three syncs waited for up to 47 ms, ending exactly 100 ms apart. The limit ran so far ahead for three reasons.

- A busy replica writes less than its limit, until it has a calm moment.
- The limit grew from the larger of itself and one period's rate, which is often a sixth out.
- The loop's delay excuses part of each late flush.

The earlier run's logs were not kept, so only the size of the waits ties it to this. [B761](b761-log-touches-new-memory.md) could also explain it.

**Fix.** Two late spells at about the same sustained rate make that a *ceiling*. A checkpoint then takes five sixths of what the log leaves under it. After 20 s the ceiling rises, slowly at first.
A file that is not behind is content with 30 MB/s, where it wanted 50.

| Tried, in order | Highest limit, MB/s | What went wrong |
|---|--:|---|
| Before | 161 to 182 | |
| A ceiling from one period's rate | 154 to 178 | It read 106 to 133, and other delays replaced it, so it was seldom confirmed. |
| From the sustained rate, using 97% of it | 137 to 149 | It read 124 to 127, but the log's bursts still met it. |
| Using 90% | not run | A log of 170 MB/s on 250 left the model's checkpoint 65% of the rest. |
| Five sixths of the rest, forgotten after 30 s | 128 to 168 | The next search was as rough as ever. |
| **The same, fading** | 127 to 134 | |

Each is one run of five replicas, on a machine so busy that the clients' own p99 to a replica's kernel was 69 to 420 ms. So their latencies say nothing. The second and fifth failed 96 and 7,948 commands. No answer was wrong.

In `checkpointer.TestABusyReplicaSeldomSeeksTheDisksLimit` the log's wait at p99 fell from 9 to 13 ms to at most 1, and the checkpoint's share from 83 to 88% to about 76%.

## Before and after, in turn

To spare the processors, these runs had the same bytes in values of 8 KB, from 100 clients. The load average was still 60 to 100. *After* includes B761. None failed a command or answered wrongly.

| Pair | p99 before; after, ms | Syncs of 20 ms or more at each replica, before | After |
|---|--:|--:|--:|
| 1 | 84.6; 41.8 | 39 to 52 | 14 to 43 |
| 2 | 42.6; 31.6 | 31 to 49 | 5 to 11 |
| 3 | 26.4; 23.8 | 33 to 45 | 1 to 6 |

In the first, one replica took its first burst for a rate of 143 MB/s. The third has the fix: no ceiling is taken from a file's first second.

**Still doubtful.** While the keys are stored the log fills the disk, so the first base looks as if it will run out of room, even on 24 GiB. It stays urgent for up to 3 s of the load that follows.

## 80 MB/s is still missed

The run writes 103 to 106 MB/s, and wrote 98 to 108 on this machine before. The pairs above wrote 111 to 121. The log is 67, and lean increments about 14. The rest is the two million keys that were stored just before, faster than the disk could also checkpoint them.
Spreading that over minutes would lower the figure without saving a byte, and lengthen the log that a restart replays. It was not built.
