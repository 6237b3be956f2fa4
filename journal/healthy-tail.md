# Where the healthy p99 goes

**Problem.** At 60,000 writes a second with a 1 ms sync, p50 is 4 ms and p99 is 7 to 8. A bare prototype had 3.5 and 5.4. We took
away one suspect at a time, in throwaway builds, on a quiet machine: 16 s runs on 400,000 keys, each beside the unchanged build.

| Change | p50, ms | p99, ms | Unchanged, in the same rounds |
|---|---|---|---|
| No collections | 4.0 | 7.4 (and 34, see below) | 4.0-4.1; 6.9, 8.0 |
| No checkpoints | 3.9-4.0 | 7.0, 7.4 | the same |
| Neither | 4.0 | 7.5 | the same |
| Batches 200 µs apart, or 800, not 400 | 3.9; 4.6 | 7.8; 7.9 | the same |
| Three syncs in flight at once | 3.4-3.6 | 7.7, 7.7 | the same |
| A 100 µs kernel time slice | 4.3-4.4 | 8.4, 9.2 | 4.4-5.3; 8.7, 10.4 |
| Six Go processors on four cores | 4.1-4.6 | 8.0, 8.1, 9.0 | 4.1-4.6; 7.7, 9.1, 9.5 |
| Both of those | 4.3-4.8 | 8.1, 8.8, 10.2 | the same |

**None moved the tail by more than the runs differ, so none was kept.** Overlapping syncs buy half a millisecond of median for more
disk operations and harder error handling, and nothing at p99.

We then sorted the commands over 6.5 ms by when they were *sent*. In the quietest runs, about three quarters fell in some eight
episodes a second in which the load generator itself started commands over 2 ms late. The kernel's trace showed about as many waits of its threads for a core.
So about a millisecond and a half of our p99 is the measuring process's, which is also why p99 is only 9.8 ms at twice the rate.

**What did matter** was memory touched for the first time.

- The run with no collections that grew into fresh memory had a p99 of 34 ms. Steady size is worth more than rare collections.
- With many abandoned sessions, a replica stalled for 30 to 150 ms as each checkpoint ended, and healthy leaders were deposed for it. The
  final chunk holds every lease, session and kept result, and is encoded in one step. We guessed at cache misses. For 40,000 leases and 45,000
  sessions with a 600-byte result each, 30 MB in all, it took 100 ms in a growing buffer, 33 ms in a fresh one of the right size, and 7 ms in a used one.
  The buffer is now kept from one checkpoint to the next (66c244c). While that state was still growing, two runs of a minute had five seconds over 25 ms, and three changes of leader,
  so a larger buffer is now prepared off the loop as an export goes. That was not enough, and it has since been [sliced](small-state.md).

## A young replica's heap

A run on a small state had a p99 of 8 ms for ten seconds, and then 4 for good. The heap was growing into its 640 MiB of garbage for the first time, and each huge page stopped whoever
allocated there for milliseconds. Runs on 2 GB had hidden it, since storing the keys warms the heap. Every replica that is new or restarted pays it.

Touching it all at the start would make an idle replica, or the demo, take 640 MiB. So the goroutine that paces collections touches as far ahead as the heap grew in the last 200 ms (`0c4ab00`).
The store's regions were already touched ahead, but in a burst of 64 MiB, and on every replica at the same entry. A slowly growing store now spreads that over a quarter of a second (`6aa3b78`).
Both were timed in turn with the build before, in the lab, on a machine with other work at idle priority:

| p99, ms | Before | After |
|---|---|---|
| The heap: 20,000 a second on 20 MB, for 14 s | 8.9, 8.8 | 4.6, 4.4 |
| The store: 60,000 a second on 500 MB, for 12 s | 7.0, 4.1, 6.3 | 5.4, 5.9, 4.5 |
| The same, worst second | 14, 5, 14 | 8, 9, 8 |

The second gain is small, and one run before it was better than any after.

## Watch events with two replicas slow

With 60,000 watch events a second and two replicas slow, p99 settled at two to three times its healthy value. There were two causes, and the larger was not ours.

- The kernel's trace showed replicas' threads waiting 2 to 5 ms for a core, 25 times a second, with cores idle. They had been woken onto the core of the flusher, which
  writes a broadcast to a thousand sockets without a pause. We suspect that an idle virtual processor looks taken to the kernel. The flusher now yields every 16 writes (`ec6337b`). In the five seconds
  after the fault's first, the median second's p99 was 5.0 ms in three runs with that, and 6.5 in two without.
- From the thirteenth second p99 doubled **with no fault at all**, in just the windows in which the referee sent late. Its process had used up its warm memory. So the fault was blamed for when it came.
  We tried making our client allocate less for each event, by pooling the frames. The rise came at the same second, and we dropped that.
