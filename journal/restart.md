# Restarting with 2 GB

**Problem.** A replica should serve again within 10 s. Under 60,000 writes a second a restart has three parts, as its
log shows: loading the folder; copying from a peer what it missed meanwhile, which is more than the peers keep as log; and
a wait of 2.1 s, which I had not expected.

**Loading.** A profile of a folder with 4.0 GB of checkpoints and 0.2 GB of log showed 8.9 s on the one goroutine: 1.2 s reading,
6.5 s importing, 1.0 s replaying. Beside it, the goroutine that faults memory in was busy for 7 s, and the import ran into pages
that were not ready. So:

- One goroutine reads, checks, decodes and hashes (`store.Parsed`), while another builds the store (`node/loader.go`).
- Up to four fault memory in, during loading only.

| The same folder, four cores, in turn | Before | After |
|---|---|---|
| Seconds | 7.0, 6.4, 5.6 | 3.5, 4.1, 3.9 |

Moving only the reading came first, and gained little (7.7 to 6.2 s, one run on a busy machine). What is left is mostly cache misses in the
store's indexes, on one core. Splitting the import by key was not tried: the arena has one owner.

**The wait.** A replica is convicted while it is down, and then served a probation in which it turned etcd's own clients away, though
it had caught up. It now takes them back once the accusations end, if they end within a second of its confirmation. Native
clients still keep away for the probation, which costs them nothing.

**The copy** takes about 3 s for 0.5 GB, at the donor's pace of 100 MB/s and one and a half times the writes. The same pace, not
the import, limits a rebuild from nothing. It was left alone, since a faster donor would take bandwidth from its clients.

**Under load,** with the faster loading but still with the wait, at 60,000 writes a second on 2 GB; no answer was wrong:

| | Caught up after, s | Served etcd's own client after, s | Failed commands |
|---|---|---|---|
| Two followers of three, their chains near the longest | 7.1, 9.1 | 9.1, 10.9 | none |
| All five in turn | | 14.8, 9.3, 9.5, 10.8, 13.6 | 184,812 |

The second run is a failure. Its clients shared cores with other work, and their process stalled for seconds at a time, beginning before the first
restart and while the replicas logged nothing amiss. That is the likely cause, but the run has not been repeated. Without the wait, only small rolling
restarts have been run (`TestARollingRestartFailsNoCommand`), so its saving at full size, about 1.5 s, is an expectation.

## Towards 15 GB

`node.BenchmarkLoad` loads 1.5 GB in 1.2 million keys, written in random order, in 2.3 s on four cores of a busy machine. Of that the store's goroutine takes 2.0 s, the reader 1.4, and the page faults 1.3.
The ordered index is 58% of the store's part, and grows dearer with the keys. So a base of 15 GB in 12 million should take a little over 30 s, and a long chain or a long log more. That is worked out, and was not run.

| Adding a key to the ordered index, ns | 1.2 million keys | 12 million |
|---|--:|--:|
| Sorted by the chunk, as now | 1,702; 1,444; 1,409 | 2,274 |
| Unsorted, with 32 searches in step ([patch](data/lockstep-search.patch)) | 1,515; 1,534; 1,289 | 1,929 |

That is within the noise, and was not kept. The next thing to try is to build the index once at the end, from keys that several cores have sorted. The reader would then be the limit.

## Details beyond the manual

- Each start removes this user's records that are an hour old and whose data folders are gone.
