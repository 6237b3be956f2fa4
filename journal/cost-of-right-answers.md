# What the checks and the new owners cost

After `dd9a6d4a`, `Replica` and `Store` were split into many owners. Every frame and applied log entry gained a CRC ([B1502](bugs/b1502-damaged-frames.md)), reads began to check their records ([B1503](bugs/b1503-flipped-bit-in-memory.md)), and calls are timed in a sample ([stages-of-a-call](stages-of-a-call.md)). The aim was to lose no speed.

**Reads miss that aim.** A flood of reads lost 9% in one series and 4% in a noisier one. The write ceiling lost 4% in the first, and nothing that shows in the second.
Recovery from two slow replicas looks no worse, in two runs of each version. Their everyday p99 was about 1 ms higher than in the old version's one quiet run.
The profiles put most of the difference in the checks, which stay, since they prevent wrong answers.

## Method

Five replicas had four cores each, on one virtual machine with 32 AMD EPYC cores that ran nothing else. Each had its own network namespace, data in memory, and a sync of 1 ms.
Every run began a new cluster, and loaded 300,000 keys of 1 KB. It then offered 2.5 million linearizable gets a second on 1,000 native connections for 4 s, and a million puts a second on 24 connections for 8 s. Keys were drawn from a Zipf distribution of 1.1.
The generator had the other twelve cores, and was built with each version's own frames, so it paid for the CRCs too. The floods check no answers.

Rates are thousands a second, in the order run. *Stolen* is the time, in seconds, that all cores together waited for the machine's host during a run.

## The floods

The two versions ran alternately. The first column is a warm-up, which the medians leave out.

| | Warm-up | 1 | 2 | 3 | 4 | Median |
|---|--:|--:|--:|--:|--:|--:|
| Gets, `dd9a6d4a` | 1,152 | 1,516 | 1,715 | 1,679 | 1,808 | 1,697 |
| Gets, `38d55fdd` | 1,427 | 1,428 | 1,526 | 1,567 | 1,572 | 1,547 (-9%) |
| Puts, `dd9a6d4a` | 192 | 302 | 335 | 348 | 358 | 341 |
| Puts, `38d55fdd` | 259 | 318 | 318 | 339 | 338 | 328 (-4%) |
| Stolen, `dd9a6d4a` | 48 | 30 | 1.6 | 5.4 | 0.4 | |
| Stolen, `38d55fdd` | 24 | 13 | 2.9 | 0.8 | 0.9 | |

In the three quiet pairs, gets lost 11%, 7% and 13%, and puts lost 5%, 3% and 6%.

## Which change costs what

After its floods, each run profiled two replicas with `perf`, at a fixed 600,000 gets or 120,000 puts a second. There were three pairs of profiles for gets, and two for puts.
A get is charged to the replica that answered it, and a put to every replica. Either took about 17 µs there, kernel and profiler included. Functions were matched by name, so the small rows are rough.

| Added processor time, ns | A get | A put |
|---|--:|--:|
| CRCs of frames and entries | 380 to 480 | 265 |
| Checks of records | 290 to 380 | 60 to 70 |
| Copies of the value, which became cheaper | -150 to -220 | |
| Building views for the new owners (`view`, `putsWait`, `frontendView`) | 80 to 100 | 40 to 65 |
| Timing of calls | under 100 | under 50 |

The copies probably gain because a check now takes the cache miss. Together the rows come to about 0.7 µs a get, and the quiet floods show 0.6 to 1.1 µs more on about 9.6.

The profiles' totals cannot be compared. The leader seems to have moved in some runs, so the profiled replicas had different roles. The old version also spent 0.6 to 0.8 µs a put more on writing checkpoints while it was profiled, and we did not find out why.

## Taking one change out at a time: too noisy to tell

A second machine ran `dd9a6d4a` in turn with four builds of `21de545b`, whose order was rotated. A run marked † ended with another leader than it began with, though there was no fault but the flood.

| Build | Gets | Median | Puts | Median |
|---|---|--:|---|--:|
| `dd9a6d4a` | 1,178; 1,331; 1,631; 1,500 | 1,416 | 179†; 278; 326; 273 | 275 |
| `21de545b` | 1,196; 1,491; 1,329; 1,396 | 1,362 | 248; 305†; 282; 280 | 281 |
| Without the frames' CRCs, in the generator too | 1,248; 1,246; 1,452; 1,296 | 1,272 | 250†; 276; 276; 281 | 276 |
| Without the hash of a record that is read | 1,247; 1,443; 1,296; 1,332 | 1,314 | 268; 288; 293; 268 | 278 |
| With `putsWait` asked once a batch | 1,258; 1,369; 1,315; 1,376 | 1,342 | 271; 284; 290; 270 | 278 |

Stolen time was 12, 7.9, 1.3 and 0.2 s for the old version, and 48, 11, 8.9 and 1.2 s for each round of the four others together.

We expected the builds without a check to win back most of the loss. They came out no faster, so **this series does not confirm the profiles**. One build varied by a quarter between runs, and by a tenth with almost nothing stolen, which hides effects of 2 to 4%.
Little stolen time is thus no proof of a quiet host.

The last row is [a patch](data/puts-wait-once-a-batch.patch). The frontend's view is built for every call and every answer, and each time searches the peers to say whether puts wait for disk space, which only a new batch needs to know.
By the profiles it should save under 1%. It showed no gain, so it was not merged.

## Two slow replicas

The referee's `two-slow` offers 60,000 mixed commands a second from 3,000 clients for 88 s, on 2.15 million keys, and checks every answer. Three times it slows the leader and a follower at once: by slow syncs, and then twice by a starved processor and lost packets.
There was time for only two runs of each version, in the order of the columns. Times are milliseconds.

| | `dd9a6d4a` | `e10dc5bf` | `dd9a6d4a` | `e10dc5bf` |
|---|--:|--:|--:|--:|
| Stolen, s | 29 | 4.5 | 2.4 | 13 |
| Healthy p50 | 5.31 | 4.51 | 4.04 | 4.51 |
| Healthy p99 | 14.51 | 7.78 | 7.07 | 7.94 |
| p99 of the whole run | 12.96 | 9.20 | 7.92 | 9.24 |
| p99.9 | 30.6 | 24.8 | 33.8 | 18.6 |
| Commands over 25 ms | 7,887 | 5,049 | 6,744 | 2,675 |
| Stalled | 700 | 200 | 300 | 300 |
| Recovery from each pair of faults | not kept | 0; 100; 100 | 0; 50; 150 | 0; 100; 100 |
| Changes of leader | not kept | 3 | 3 | 3 |
| Cores of all five replicas | not kept | 9.42 | 8.79 | 9.46 |

No run had a wrong answer or a failed command. Three changes of leader are one for each fault of a leader, so none was needless. The end of the first run's report was cut off.
The new version used 7% more processor time than the old one's quiet run. The clients did too, by 8 to 9%, so either their CRCs or the host account for part of it.

## Leads

- A get passes over its value three times: for the record's hash, the copy, and the frame's CRC. If the record's check were a CRC-32C, the frame's could be derived from it, and one pass would guard the value from memory to the client. Replicas compare that hash, so the change needs a cluster version.
- A get makes seven calls of `crc32.Update` in its replica, and six are for a few bytes or none. The wrappers alone took about 150 ns.
- Build the frontend's view once for a batch of results, and apply the patch above.
- Measure such small changes on one core, or with clusters that take turns every second. Whole runs in turn cannot resolve them.
- Both versions sometimes change their leader under a flood of puts. The cause was not looked for.
