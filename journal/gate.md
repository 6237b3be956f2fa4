# The gate: where its time goes

The gate is the referee's `two-slow` in three zones, with round trips of 2 ms, TLS, links of 1 Gbit/s and disks of 125 MB/s. It has 3,000 clients and 60,000 commands a second.
Three pairs of faults come 30 s apart: slow syncs, a starved leader beside a lossy follower, and the reverse. Each recovery must take at most 1,000 ms, and p99 must settle within 25 ms, ten times in a row.
[The first runs with the owners](gate-with-the-owners.md) left open whether those helped.

**The gate is not met. [Of the final five runs](final-measurements.md#the-gate), one passed.** Their worst settled p99 was 23, 25.1, 27, 31 and 77 ms, and two recovered late, in 2,150 and 8,900 ms. On disks of 7 GiB, three of three passed.
[Before that](#the-gate-itself), p99 settled at up to 44 ms, mostly from [collections, which are now rarer](#collections), and on small disks from [discards that came in lumps](#the-stall-every-35-s).
**Recoveries were missed because of TLS handshakes, and a client with TLS now holds a third connection in advance.** Neither owner, nor the waiting room, was found to do harm.

All runs were on a virtual machine of 32 cores that ran nothing else, with three cores for each replica. Times are in ms. A run is void if over one core was stolen, or the machine stopped for over 2,000 ms.
Runs before [the gate itself](#the-gate-itself) had the referee's trace on, which costs the replicas a little. Most were shorter copies of the workload, on another seed, and all are listed. No run had a wrong answer, a lost lease or a crash.

## First runs

| Program | Workload | Stolen cores | Healthy p50; p99 | Failed | Recoveries | Settled p99 |
|---|---|--:|---|--:|---|---|
| `dd9a6d4a` | no fault | 0.42 | 18; 53 | 0 | | |
| `7a51bb65` | no fault | 0.15 | 12; 26 | 0 | | |
| `dd9a6d4a`, void | faults of 9 s | 5.6 | 13; 39 | 273,816 | never, never, never | 205, 150, never |
| `7a51bb65`, void | the gate | 1.9 | 13; 27 | 16 | 0, 300, never | 28, 23, 113 |
| `7a51bb65`, void | faults of 9 s | 3.1 | 20; 378 | 0 | never, 4,150, 5,900 | 516, 48, 79 |

In the second run a write spent 12.2 ms in its replica on average: `sync` 4.5, `leader` 4.0, `quorum` 1.6, `apply` 1.0, `frontend` 0.6 and `answer` 0.4. A read spent 5.5, of which `quorum` was 3.2.
The `client` stage was 0.2 ms or less, so the waiting room has no part in a healthy call. In the slow log that stage is long because a hedge counts the wait for its first copy.

## The start of a fault

The leader was replaced 60 to 120 ms into each fault. Yet p99 took up to 1,300 ms to return, while the replicas accepted up to 10,000 connections a second and the generators sent up to 125 ms late.

A client held two connections. One in ten therefore has only slow replicas when two fail, and one in three if an earlier fault has left it on the other three.
Those dial at once, with mutual TLS, when the clients and the replicas both have a backlog. Answers to pings are then late, so other clients dial too. Every client that lost one connection replaces it within 1.5 s as well.

| Clients | Starved leader: recovery; settled | Lossy leader, 20 s later | Dials in the first half second of each |
|---|---|---|---|
| As they were | 450; 19 | **1,300**; 38 | 1,500; over 3,000 |
| Replacements spread over 8 s | 350; 22 | 950; 24 | 1,400; 2,600 |
| And a third connection, given up during a verdict | 300; 40 | **1,300**; 26 | 390; over 3,100 |

So a third connection is not enough if it is lost in the first fault, or if a late ping still causes a dial. The next runs had only the lossy leader, on a fresh fleet.

| Clients | Recovery | Settled p99 | Dials in the first half second |
|---|---|---|---|
| As they were | 300 | 26 | 1,340 |
| Replacements over 8 s, and two hedge delays more before a late ping causes a dial | 250, 350, 250 | 25, 24, 21 | 550, 870, 760 |
| **Three connections, and no dial for a late ping** | **100, 100** | 20, 22 | 40, 40 |
| The same, with no hedges from the budget | 200 | 24 | 40 |

Some of those runs also had the wider spacing or the fewer processors of the next section, which did not show in the recovery.

**The rule** is `routing.Config.Spare`. With two faults to survive, a client needs three connections, of which two should be healthy. A slow one is kept, since it may mend before the next fault.
Nothing is dialled for the spare during a verdict, since one fault is then known. Replacements keep their 1.5 s, because only three clients in ten now need one.

**Only clients with TLS hold it.** A plain dial is a few packets, and a large fleet would pay with half again as many connections. Plain clients were not timed with a spare on real replicas.
In the simulator, where a dial is cheap, 66 of the 73 tests ran with it for all clients. It took p99 in `frozen-near-capacity` over its limit of 25 ms on two seeds of three, to 27 on the first, probably by third copies.
It also moved two marginal overloads out of their known misses, and `stall` failed up to 550 commands on two seeds of eight. The one of those that was traced was a race in an election:
as a frozen majority thawed, one follower's higher term deposed the leader, and the others ignored its vote and waited for their timeout of a second. That is not fixed.

TLS resumption was not tried. Tickets are off so that revoked certificates stay out, and a first connection to a replica would have none.

The next section's last runs had the rule as it was committed, and a starved leader. They recovered in 150 to 250 ms.

## The ordinary path

Switches were turned every 1.5 s within one run, so that each met the same host. The figure is the median p99 of windows of 100 ms, with no fault. [The switches](data/gate-experiments.patch) are for timing only: the overlapping syncs are not safe.

| Switch | Run 1 | Run 2 | Run 3 | A replica's cores |
|---|--:|--:|--:|--:|
| None | 29.4 | 23.7 | 18.9 | 2.05 to 2.09 |
| Up to three syncs at once | 31.2 | 23.3 | | 2.03 |
| And an entry every 0.8 or 1.2 ms | 29.8 | 22.5 | | 2.04 |
| Those entries alone | 30.1 | 25.4 | | 2.09 |
| An entry waits up to 5 ms for the last sync, and not 2 | 29.5 | 22.5 | | 2.04 |
| Batches 0.4 ms apart, and not 0.8 | 28.9 | | | 2.14 |
| Batches 1.6 ms apart | 26.3 | 20.6 | | 1.92 |
| No timer slack | 28.3 | 20.1 | | 2.06 |
| A kernel time slice of 0.1 ms | 29.5 | 21.0 | | 2.10 |
| Three Go processors, and not five | 29.3 | 22.1 | | 1.92 |
| Eight | 30.8 | | | 2.10 |
| `SCHED_BATCH` | 27.3 | | | 1.99 |
| No checkpoints | | | 16.9 | 2.07 |
| Checkpoints at 30 MB/s | | | 20.6 | 2.08 |
| That, and batches 1.6 ms apart | | | 19.1 | 1.94 |
| Those two, and three processors; `SCHED_BATCH`; three syncs at once | | | 18.2; 17.4; 16.6 | 1.85 to 1.89 |

Syncs became quicker part of the way through run 2, which flatters its later rows, from the 1.6 ms on.

- **The time of a sync matters most, and it is mostly the rig's.** With 1 ms added to each, a sync took 5 ms in run 1, the first on a machine whose memory had never been touched. Later runs had 2.0 to 3.5.
  In run 3 it rose from 2.0 to 3.0, probably when the log ran out of used segments: a sync in new space needs ext4's journal. The disks never came near their 3,000 writes a second.
- **A slower checkpoint did not help,** though none at all did. It also returns segments later.
- **Collections set the settled p99 of these short runs.** Each replica collects every 3.5 s, and marks for about 38 ms of processor time. With two slow, the other three make one such pause a second for everybody.
  Of the 21 worst windows of seven faults, which had a p99 of 26 to 47, 15 had a collection, as about a fifth of all windows do. Half of the live objects are the state of TLS connections, and nearly half of those are clients' parsed certificates.
- A replica uses about 2.05 cores whether it takes 12,000 calls a second or 20,000, so much of its cost does not depend on its own calls.

### With two slow

These had the spare connection and [gathered input](gathered-input.md), a starved leader and a lossy follower for 26 s, and 200,000 keys. Each row is one run.

| Change | Recovery | Settled p99 | p99 of windows: median; 90th percentile | Cores of a healthy replica |
|---|--:|--:|---|--:|
| None | 150 | 22 | 17.5; 23.5 | 2.0 |
| The heap grows by 160 MiB between collections, and not by up to 640 | 200 | 27 | 18.4; 26.9 | 2.0 |
| By 1,600 MiB | 150 | 23 | 20.0; 23.3 | 2.0 |
| Calls gather for 1.6 ms, and not 0.8 | 150 | 20 | 17.3; 21.7 | 1.8 |
| Both of the last two | 200 | 21 | 18.6; 21.3 | 1.9 |

A longer run, which recovered in 250, turned switches as before. The median window had a p99 of 19.0 at 0.8 ms, 17.5 at 1.2 and 18.0 at 1.6, and the median call took 12.3, 11.7 and 12.0. The slots of 0.8 include the fault's start.
With `SCHED_BATCH` it was 17.3 at 0.8 ms and 17.4 at 1.6.

**So where the quorum is 1 ms away or more, calls now gather for 1.2 ms.** It saves about 6% of the processors and about 1 ms of p99. The simulator has no pollers, so it does not model this.

A larger heap gained nothing within a run, probably because it was growing into fresh memory, and would cost a gigabyte. `SCHED_BATCH` gained as much as the longer period, and nothing beside it. It would also leave a woken thread behind any other program's.
With two slow, a collection marks for about 60 ms of processor time, since each of the three has more connections.

## The gate itself

These are all the runs of `0c06efbd`, in order, with the gate's own workload and no trace. The machine's memory had been touched beforehand. All were clean. No older build ran between them.

| Run | Stolen cores | Healthy p50; p99 | Recoveries | Settled p99 | Outcome |
|---|--:|---|---|---|---|
| 1 | 1.3 | 13; 27 | 0, **6,300**, 300 | 21, **54**, **37** | void |
| 2 | 1.3 | 16; 37 | 450, 200, 250 | 25, **36**, **33** | void |
| 3 | 0.86 | 12; 23 | 0, 300, 300 | 20, **35**, **44** | miss |
| 4 | 0.08 | 12; 23 | 0, 250, 150 | 18, **31**, 24 | miss |
| 5 | 0.23 | 13; 28 | 0, 200, 250 | 22, 25, **34** | miss |
| Disks of 7 GiB, 1 | 0.04 | 20; 45 | 0, 250, 300 | 30, 35, 34 | within their 5,000 ms |
| Disks of 7 GiB, 2 | 0.03 | 12; 21 | 0, 200, **never** | 17, 26, 78 | miss |

The last two were on a fresh machine. Ten runs in a row, a third on small disks, and the random workloads were not run.

**What is left is the settled p99 beside a starved and a lossy replica.** The short copies had 20 to 23 there, with a tenth of the keys, so they left out a cause.

- In runs 4 and 5 the misses came from spans of 0.2 s at about 50 ms, 8 to 10 s into a fault. Nothing that the referee samples without its trace explained them. Checkpoints and collections are the suspects, and were not told apart.
- On small disks, the recovery that never came was five stalls of 84 to 126 ms, at 73.7, 77.2, 80.6, 84.2 and 87.8 s. They met reads and writes alike, at all three healthy replicas.
  Their period of 3.5 s is that of one replica's collections. Four of them also had a sign of fresh memory, so the cause is not known.
- Run 3 changed the leader twice in one fault, by way of the lossy follower. So did run 4 and the first on small disks. Each still recovered within 300 ms.
- Clients still made up to 3,600 connections a second as a fault began. Whether those are replacements, or clients that had yet to regain a spare, was not counted.

## Collections

Two copies of the gate, on other seeds, ran `4e01c469` with `GODEBUG=gctrace=1`. The second had disks of 7 GiB, and in the first the host took 1.8 cores.
Each settled window of 100 ms beside a starved and a lossy replica was sorted by what the three healthy replicas were doing. The figures are the median of the windows' p99, and their number.

| | Neither | A checkpoint | A collection | Both |
|---|--:|--:|--:|--:|
| First run | 25 (42) | 29 (79) | 38 (7) | 64 (16) |
| Second run | 20 (54) | 22 (64) | 38 (12) | 42 (14) |

**So it was the collections.** With two replicas slow, every call needs all of the other three. Each collected every 3 to 4 s, and marked for 45 to 70 ms on one of its three cores, of which it already used two.
Assists were usually only 1 to 3 ms of that, and the world stopped for under 1 ms. The settled p99 covers 7 s, so it allows 70 ms' worth of late calls, and six collections spent more.

The referee's trace itself made about 20 MB of garbage a second at each replica, since each of its scrapes ranks the busiest callers. The later runs had a copy of the referee that records the windows but does not scrape or probe.

A replica made 140 MB of garbage a second, and marked 390,000 objects.

| Option | What was seen | Kept |
|---|---|---|
| Less garbage | Peers' frames are 17% of it, restored entries 15%, reads' answers 19%, and calls with their bodies 18%. Halving it needs pools with owners across both loops. | Not built |
| Fewer objects | TLS has 43% of them, leases' holders 15%, and the index's bounds 15%. Parsed certificates are about 17%, and could be dropped only by altering what `crypto/tls` says must not be. | Not built |
| All replicas collect at the same moment, so that three pauses become one | Those windows had a median p99 of 70 to 81, against 33 to 46 in turn, and the next 350 ms were late too. | No |
| Eight processors, so two mark | Marking took 37 ms and not 56, but its windows had 37 to 53. | No |
| Three processors | Marking took 66 ms, and its windows had 29 to 39. That is within the noise. | No |
| The heap grows by 2,000 MiB, on memory that is touched ahead | A collection was in 22 windows of 622, against 73 of 471. Those windows were no worse, and the sweep hardly showed. | **Yes** |

The three middle rows took turns every 4 s within one run, in which the host took 1.2 cores. The last is one run against another, in which it took 1.8 and 5.6, so only its counts can be trusted. [The switches](data/gate-collections.patch) are against `4e01c469`.

**The rule.** Twice as long a marking delays twice as many calls, each by twice as much. So once more than 8 MiB has to be scanned, the heap's growth goes by the square of that, which here is 0.9 to 1.5 GiB where it was 0.45.
Lighter loads are as they were, since [short cycles suit a leader near its limit](late-seconds.md#the-trigger). The growth is at most half of the store, half of the room that the store has left, and 1,920 MiB. So no share of the budget changed, and a full or small replica collects as before.

**It costs memory:** a replica in the gate ends at about 4.9 GiB, where it had 4.1. An idle one has 3 MB more, for the runtime's map of the larger ground. It does not shorten a collection, whose window still has a p99 of 25 to 38 ms.
An [earlier trial](#with-two-slow) of a larger heap had gained nothing. Its memory was probably not touched ahead, and its tenth of the keys left less to gain.

## The stall every 3.5 s

**We were wrong to take its period for that of the collections.** It came again in the run on small disks, at 77.9, 81.2 and 84.7 s, with no collection in the first window of any. One replica had ended a base at 77 s.
The log fills a segment of 64 MiB in 3.5 s. A run that logged each slow step then showed, twice and 3.5 s apart, a new segment, a `Prepare` of 35 to 51 ms, and syncs of up to 25 ms beside it.

Old files are freed by 2 MiB every 20 ms, so that a disk which is mounted with `discard` is never told to discard much at once. But ext4 discards only when its journal commits, and a sync in a recycled segment makes no commit.
So 350 MiB gathered until the next segment was named, and then went all together. Large disks mostly hid it, since they wrote no base within a run, and a log in new space commits at every sync.

`Truncate` now starts a commit in the background, unless one is under way. A small program overwrote and synced a file on such an ext4, shrank another, and synced the folder every 3.5 s. The machine was busy with other work.

| In turn, 7.8 s each | Longest sync | p99 of syncs |
|---|---|---|
| As it was | 133, 158, 156 | 1.6, 3.5, 2.6 |
| With the commit | 9, 13, 9 | 2.9, 4.3, 2.1 |

A sync within each step did as well: 11, 16 and 8 ms. But a start that removes a gigabyte would then wait for 500 syncs, and a slow disk would free space slowly just when it is short.
The commits cost up to 50 small journal writes a second while files are freed. The simulator's disks have no journal, so it models neither the stall nor that cost.

## Old and new in turn

These are copies of the gate on other seeds, in order, with the runtime's trace of collections. The old program is `4e01c469`. The new has both changes, and lacks [two prefetches](gathered-input.md#what-was-kept). All were without a failed command or a wrong answer.

| Program | Seed | Stolen cores | Healthy p50; p99 | Recoveries | Settled p99 | Calls over 25 ms in the last two faults, settled |
|---|--:|--:|---|---|---|--:|
| Old | 2 | 0.07 | 12; 20 | 0, 200, 250 | 18, **47**, 24.7 | 1.6% |
| New | 2 | 0.12 | 11; 18 | 0, 150, 250 | 21, 21, 24 | 0.44% |
| Old | 3 | 0.93 | 12; 22 | 0, 250, 300 | 23, **34**, **27** | 2.4% |
| New | 3 | 0.11 | 11; 19 | 0, 150, 250 | 19, 20, 21 | 0.17% |
| New, on disks of 7 GiB | 3 | 0.07 | 13; 24 | 0, 200, 250 | 20, 22, 19 | 0.33% |
| Old, on disks of 7 GiB | 3 | 0.04 | 13; 23 | 0, 200, **never** | 20, 24, **89** | 5.5% |

The last pair was on another machine. Those two faults met 12 or 13 collections in the old program, and 3 or 4 in the new.
On small disks both programs wrote five bases at about the same times, and 53 to 58 MB a second in all. The old one stalled for up to 133 ms between 78 and 85 s, and the new one's worst settled window had a p99 of 35.
The two changes were not timed apart. The counts of collections show the first, and the stalls outside any collection the second.

- **The margin is thin.** Windows with no collection have a median p99 of 17 to 20 ms, and a host that takes two cores raises that past 25.
- **The old program's 47 was not a collection.** It was 0.2 s at up to 94 ms while the leader wrote a checkpoint, and its other run had one window of 45 there. The cause is not known, and nothing here was aimed at it.
- **The new program logged no checkpoint after the first 8 s of either run on large disks.** A lean file is not logged while it is deferred, and files stay lean if the pause after the preload is short. That is our guess, and lean files are smaller, so it may flatter those runs. On small disks it settled at 22 ms while all three healthy replicas wrote bases.
