# A write's three queues, and where the gate's time goes

The gate is five replicas in three zones 2 ms apart, with TLS, links of 1 Gbit/s, and disks of 125 MB and 3,000 writes a second. It has 3,000 clients, 60,000 mixed commands a second and three pairs of faults.
The aims, against 0.6.0, were 0.85 of the healthy median and 0.75 of p99, and then a p99 of 14 ms and of 11.

**The aim for p99 is met on one kind of host, and that for the median on neither.** On the quick host p99 fell to 0.35 of 0.6.0's, or about 10.5 ms, and the median to 0.93. On the slow host they fell only to 0.93 and 0.96.
Three of five runs on the quick host kept the gate's limits, and all four valid ones on the slow host. Those are a recovery within 1,000 ms, and a settled p99 within 25.

## Results

Every whole run is here, in order. Times are in ms. No run had a wrong answer, a crash or a lost lease. A run is void if the host took over one core. The ratios above are of the medians of each host's last series, without its void runs.

| Host | Program | Stolen cores | Healthy median; p99 | Failed | Recoveries | Settled p99 |
|---|---|--:|---|--:|---|---|
| quick | `08199163`, with the harness's trace | 0.04 | 8.5; 14.7 | 0 | 0, 150, 50 | 14, **27**, 23 |
| | 0.6.0 | 0.01 | 8.4; 22.4 | 0 | 0, 100, 100 | **26**, 22, 23 |
| | about `58f182ed`, another seed | 0.01 | 6.95; 10.0 | 0 | 200, 50, 100 | 14, 11, 11 |
| | 0.6.0, that seed | 0.01 | 8.7; 22.7 | 0 | 0, 50, 0 | **26**, 24, **26** |
| quick, last series | `22c7bf73` | 0.02 | **9.4; 78** | 0 | 0, **never**, 100 | **66, 117**, 12 |
| | 0.6.0 | 0 | 7.8; 30.4 | 0 | 0, 50, 300 | **27, 26, 48** |
| | `22c7bf73` | 0 | 7.3; 10.5 | 0 | 0, 50, 100 | 11, 12, 11 |
| | 0.6.0 | 0 | 8.2; 22.5 | 0 | 0, 50, 100 | **27**, 24, **27** |
| | `22c7bf73` | 0.01 | 7.1; 9.7 | 0 | 0, 50, 100 | 11, 11, 12 |
| | 0.6.0 | 0.3 | 7.9; 29.8 | **609,899** | 0, 150, **never** | **28**, 23, **failures** |
| | `22c7bf73` | 0.01 | 7.5; 10.9 | 0 | 0, 50, 50 | 12, 11, 11 |
| | `22c7bf73` | 0.86 | 7.3; 10.3 | 0 | **never**, 150, 100 | **38**, 12, 12 |
| slow | 0.6.0, the machine's first run | 0.27 | 19.4; 66 | 0 | **9,950, 3,050**, 200 | **59, 34, 56** |
| | `58f182ed` | 0.01 | 11.4; 19.5 | 0 | 0, 150, 150 | 18, 20, 16 |
| | 0.6.0 | 0.02 | 12.3; 21.7 | 0 | 0, 150, 200 | 17, 18, 20 |
| | `58f182ed` | 0.08 | 12.4; 22.0 | 0 | 0, 250, 250 | 18, 19, 20 |
| | 0.6.0 | 0.02 | 11.9; 20.5 | 0 | 0, 150, 200 | 17, 19, 20 |
| | `58f182ed` | 0.03 | 11.4; 18.9 | 0 | 0, 250, 300 | 18, 17, 19 |
| slow, last series | 0.6.0, the machine's first run | 0.09 | 16.0; 51 | **177,878** | **10,700**, 300, **5,450** | **61, 35, 4,034** |
| | `22c7bf73` | 0.02 | 11.3; 19.1 | 0 | 0, 350, 250 | 17, 18, 24 |
| | 0.6.0 | 0.02 | 11.9; 21.1 | 0 | 0, 200, 200 | 18, 18, 20 |
| | `22c7bf73` | 0.02 | 11.0; 18.4 | 0 | 0, 100, 200 | 18, 15, 20 |
| | 0.6.0 | 0.02 | 11.7; 19.4 | 0 | 0, 100, 200 | 17, 18, 18 |
| | `22c7bf73` | 0.02 | 11.3; 18.7 | 0 | 0, 250, 150 | 17, 16, 19 |
| | 0.6.0, void | 9.0 | 24.1; 57 | 0 | 1,700, never, 1,750 | 48, 54, 40 |
| | `22c7bf73`, void | 7.0 | 21.3; 48 | 0 | 0, 600, 400 | 45, 36, 31 |
| | 0.6.0 | 0.01 | 11.3; 18.8 | 0 | 0, 150, 150 | 18, 17, 17 |
| | `22c7bf73` | 0.02 | 11.4; 18.8 | 0 | 0, 150, 150 | 17, 17, 16 |

The first miss came just after the whole test suite. In most of its late spans, replicas took about 100,000 page faults a second and filled their cores. In the second, the host withheld up to ten cores as the first fault ended.
Neither run of 0.6.0 that failed commands was traced, so **nothing shows that their cause is gone.** [Rates, lone calls and memory](width-since-0.6.0.md) have an entry of their own.

## Method

Two kinds of virtual machine were used, each of 32 cores, with three for each replica. The *quick* one has Intel Xeons, and the *slow* one AMD EPYCs. A step of the consensus loop takes 0.04 ms on the first and 0.10 on the second. Earlier entries were mostly measured on the slow kind.

A patched build recorded each step of each batch, entry, sync and call on the machine's one clock. It also turned switches every half second, so that all the variants of a run met the same host.
Those runs were on other seeds than the gate's, and checked no answers. The [first](data/one-clock-first-switches.patch) and [second](data/one-clock-second-switches.patch) patches are against `08199163` and `0235524d`. **Their overlapping syncs are not safe.** [The quick host's tables](data/one-clock-stages.txt) are kept whole.

## The table

Times are in ms, with no fault. The quick host's are the median and then p99, from one run each. The slow host's are means, from the middle one of three runs. *Before* is `08199163`, which was not traced on the slow host.

| | Quick, before | Quick, after | Slow, after |
|---|--:|--:|--:|
| **Any call, from when it was due** (median, p99) | **7.95, 21.7** | **7.11, 9.9** | **11.0, 18.1** |
| A read (on the slow host, the median) | 5.9, 11.8 | 5.2, 7.1 | 7.6 |
| A write (likewise) | 9.3, 23.1 | 8.1, 10.3 | 12.9 |
| The limit for a write: two round trips and a sync | 5.8 | 5.7 | 7.2 |
| *A write's way* | | | |
| The generator is late | 0.14, 1.0 | 0.13, 0.9 | 0.2 |
| To its replica, the wait to be read, and the answer's way back | 3.1 | 2.6 | 3.8 |
| From its reading until its batch leaves | 0.13, 0.4 | 0.07, 0.3 | 0.3 |
| To the leader | 1.2, 1.6 | 1.1, 1.5 | 1.3 |
| Waiting for the next entry | 0.9, 2.0 | 0.8, 1.8 | 1.0 |
| Back to the follower | 1.2, 1.7 | 1.2, 1.6 | 1.4 |
| From there until it is committed | 2.4, **15.5** | 1.8, 4.0 | 4.3 |
| Of which, waiting for an earlier sync | 0.06, **15.4** | 0.06, 1.3 | 0.7 |
| Of which, its own sync | 1.35, **13.5** | 1.2, 1.9 | 1.9 |
| Applying | 0.3, 1.7 | 0.3, 0.6 | 0.7 |
| A replica's cores, of three | 1.3 | 1.6 | 1.9 |

The limit uses the measured ping, of about 2.25 and 2.65 ms, and the median sync. The first column's cores are from a profile of 3 s.
The replicas mostly wait: for the network for half of a write's time, for a disk for a sixth, and in queues for another sixth. In that profile, the consensus loop took 0.37 of a core, the state loop 0.17, peers' sockets 0.28, clients' sockets 0.25 and Go's scheduler 0.14.

**Why the last were last.** Before, every disk stood still for 15 ms in each 100, [having used up its operations](new-space.md). Now the slowest 1% on the quick host are writes that were late in the generator, and then just missed an entry.
On the slow host they also wait for a processor at each of a dozen wake-ups.

**There is no fifth trip to remove, while all are well.** A far follower commits once it has its own sync, its neighbour's, and the leader's notice, and that notice arrives about when its own sync ends. That is four long trips, as at the leader.
A follower alone in its zone has the leader's neighbour instead. With two slow there can be five.

## What was kept

Each row is against the slots beside it.

| Change | Host | Median | p99 of 100 ms | Cores |
|---|---|--:|--:|--:|
| [Zeros over new space](new-space.md); whole runs, and not slots | quick | 7.95 to 7.84 | 20.3 to 10.7 | |
| The loop writes short messages under TLS too, and wakes no sender | quick | 7.84 to 7.82 | 10.7 to 10.65 | 1.58 to 1.51 |
| | quick, with two cores | 8.39 to 8.20 | 11.9 to 11.9 | 1.33 to 1.31 |
| A batch each 0.4 ms, and not 1.2 | quick | 7.82 to 7.54 | 10.65 to 10.3 | 1.51 to 1.82 |
| | quick, with two cores | 8.20 to 8.24 | 11.9 to 12.3 | 1.31 to 1.49 |
| | slow | 10.6 to **11.3** | 15.9 to **17.4** | 1.90 to 2.12 |

So batches go sooner only while a replica uses under 60% of its processors. **Wrong guess:** that two thirds would do, since it left the two cores out. The slow host uses 63%, so it took the shorter period by turns, and the first comparison there gained little.

## What lost

| Variant | Quick host | Slow host | Why it was not kept |
|---|---|---|---|
| Up to three syncs at once, with an entry each 0.8 to 1.6 ms | median -0.3 to -0.5; p99 the same, but disks stalled again | median -0.2 to -0.6; p99 of 100 ms +0.4 to -1.6 | See below. |
| One clock: frontends read just in time for entries 1.6 ms apart | median -0.1; reads +0.3; p99 +0.8 | | Many batches missed their entry, and waited a whole period. It also relied on one machine's clock. |
| One clock, with overlapping syncs | a further -0.1 | | |
| Rounds of reads each 0.8 ms, beside batches each 0.4 | median -0.06; reads +0.2; 0.1 core less | | It is one more rule. |
| [Answers to polls wait for the next packet](data/one-clock-shared-packets.patch) | no gain with two cores; reads +0.25 | median +0.1 to -0.7; reads +0.3; 0.1 core less | The host took 1 to 3 cores in those runs, and the gain is within their noise. |
| An entry waits up to 4 ms for the leader's sync, and not 2 | | median -0.1 to -0.3; 0.1 core less | Likewise. It would also slow a leader whose disk is slow. |
| A batch each 1.6 ms | | median +0.1 to -0.2; 0.09 core less | It is too little to be sure of. |
| Three or four Go processors, and not five | | median 0 to +0.3 | |
| Idle cores spin, so that none has to be woken | | median **+2.7 to +4.8** | It was meant to show what waking costs. It suggests instead that the cores are halves of the host's. |
| Near followers count the quorum too | not shown: the leader had no neighbour in that run | | |

**Overlapping syncs are the largest gain that is left, and the trial flatters them.** Its disk adds its millisecond before the real sync, which then takes 0.2 ms. On a real disk, the second sync would first wait for the page that it shares with the first.
A real version needs each group of records to begin on a new page, which changes the format, and a descriptor for each sync, so that both hear of a failure. It also needs a new measure of a disk's delay, and a simulated disk to match. At 1,170 syncs a second, it passes 3,000 operations again.

## What stands in the way

1. **One sync at a time.** A write waits half of a sync for its entry, and on the slow host most of another at the slowest of three disks. That is 1.0 ms of 8.1, and about 2 of 12.9.
2. **Processor time, on the slow host.** A replica uses 63% of three cores, and takes 6,000 steps a second, one for each packet or two. A write spends about 2 ms more there than on the quick host in steps that do the same work.
3. **The median is nearly the quickest write.** Reads are 47% of the calls, so it is the writes' sixth percentile. The hardware's limit is already 0.7 of 0.6.0's median on the quick host.
4. **Catching up fills the donors' links.** For 3 to 5 s after a fault, each trip takes up to 3 ms more, and p99 is 16 to 30 ms. The link's owner allows a queue of a few steps by design.
5. **Fresh memory.** A replica grows by about a gigabyte in the load's first seconds. One traced run of thirteen had about forty stalls of a whole process, of 10 to 20 ms, and a healthy p99 of 23 ms. Each new machine's first run was far worse than its others, as was the first miss above.
   We suspect the host's first supply of a page. The stalls did not come again under a profiler, even with the machine's memory fragmented. Letting the heap grow only as far as has been touched is untried.
