# Where the time goes

This file has two tables. [The second](#the-second-table) is the later one.

## The question

On one machine of 32 cores, the generators, the emulated wires and the replicas share processors. There [most slow calls were late in the `client` stage](gate-with-the-owners.md), and we could not tell our own delay from the generators'.
With a machine for each replica and for each generator, how much of the main job's p99 is ours, in which stage, and what breaks first when the load rises?

**The smallest cluster that answers it** has five replicas of 8 cores, four generators of 6, and a checker of 4. [Smaller ones](machines-in-zones.md) left the generators and the replicas short of processors, which is the doubt that this is to remove.

The planned runs are the main job on disks of 24 GB and of 8 GB, each beside `dd9a6d4a`; one run without faults; and three ramps of the load. [The scripts](data/where-the-time-goes) were rehearsed on one machine.
A run is void if any machine loses over a core to its host in the healthy period, or a replica does later, or if the p99 of a plain UDP echo passes 15 ms in the healthy period. Void runs are reported too.

## The answer

**The `client` stage was mostly not a delay in the client.** A hedge counts there the time for which it waited for its first copy. With no fault, the slowest 1% of calls spent 4 ms of 154 before their first copy left.
The time goes in crossing the network, and in waiting for a processor at each hop: the replicas leave half of their cores idle. **Under more load the detector breaks first,** because it blames replicas for the packets that a full network drops.

**Every run here is void,** since the hosts took 1 to 4 cores from some machines. Replacing the three worst machines did not help. So trust the shares, and not the absolute times. Each figure is from one run of `7a51bb65`, and [the raw figures](data/where-the-time-goes/first.txt) have the rest.

The job is five replicas, 3,000 clients, 60,000 mixed commands a second, 40,000 leases and 2 GB. Disks are capped at 125 MB/s. No delay was added, since an idle round trip took 2.5 ms. Packets cross a tunnel that uses the machines' own cores.
Six faults of 12 s come 10 s apart: slow syncs, a starved processor and packet loss, first on the leader and then on a pair.

## The table

Times are in ms, as the median and then p99. The first column is a run of 90 s with no fault. The others are the phases of one run. Both had disks of 8 GB.

| | No fault | Healthy | Fault | Catch-up |
|---|--:|--:|--:|--:|
| **A call, from when it was due** | **22, 114** | **18, 895** | **25, 785** | **23, 73** |
| The limit on these machines when idle | 5.4 | 5.4 | 5.4 | 5.4 |
| The limit at the round trips measured meanwhile | 14 | 9.6 | 9.7 | 10 |
| *In the generator* | | | | |
| Until it makes the call | 0.3, 19 | 0.2, 97 | 0.2, 22 | 0.2, 7.3 |
| Until our client sends the first copy | 0.01, 0.1 | 0.01, 491 | 0.01, 131 | 0.01, 0.1 |
| Until it sends the last copy | 0, 48 | 0, 34 | 0, 55 | 0, 0 |
| Until it has read the answer | 21, 88 | 17, 305 | 24, 101 | 22, 61 |
| Until the caller runs | 0.02, 5.2 | 0.02, 26 | 0.02, 5.8 | 0.02, 1.1 |
| *A write's [stages](stages-of-a-call.md) in its replica* | | | | |
| `socket` | under 0.1, 1.2 | under 0.1, 0.9 | under 0.1, 1.4 | under 0.1, 1.3 |
| `frontend` | 0.6, 4.1 | 0.6, 3.4 | 0.7, 10 | 0.7, 4.6 |
| `leader` | 4.4, 22 | 5.7, 22 | 6.7, 37 | 7.4, 25 |
| `sync` | 2.2, 12 | 1.5, 8.6 | 2.6, 16 | 2.1, 12 |
| `quorum` | 3.2, 12 | 3.8, 14 | 5.2, 27 | 4.8, 23 |
| `apply` | 1.4, 12 | 1.4, 8.9 | 2.3, 15 | 2.2, 14 |
| `answer` | 0.2, 2.1 | 0.2, 1.5 | 0.2, 2.3 | 0.2, 2.1 |
| *A read's two longest* | | | | |
| `quorum` | 4.3, 19 | 5.2, 20 | 7.2, 31 | 6.5, 24 |
| `apply` | 1.3, 15 | 1.1, 9.6 | 1.7, 16 | 1.9, 14 |
| *The mean replica's 8 cores* | | | | |
| Our process | 23% | 22% | 20% | 24% |
| The tunnel, interrupts and the rest of the kernel | 16% | 19% | 16% | 18% |
| Idle, with a write to the disk outstanding | 5% | 3% | 2% | 3% |
| Idle, waiting for calls and peers | 39% | 43% | 50% | 43% |
| Taken by the host | 17% | 13% | 12% | 12% |
| MB a second to the disk, of 125; to the network | 64; 34 | 33; 33 | 48; 29 | 70; 36 |

**How the limit was counted.** A write needs a round trip to the leader, one from there to a quorum, and a sync, which took 0.4 ms. A read needs the two round trips.
The second limit uses the median of a UDP echo from the generators, and of one between the replicas. The median call is 1.6 to 2.6 times that limit, and 3.3 to 4.6 times the first. The rest is mostly a third round trip, from a follower to the leader, and the waits for a batch, an earlier sync and the state loop.
The stages come from histograms whose bounds are 1.6 times apart. The generator's figures come from one call in 32, by [a patch](data/where-the-time-goes/generator-account.patch).

**What our process does.** In profiles of the leader and a follower, 55 to 59% was computing, 16 to 18% system calls on sockets, 12 to 13% those on files, and 11 to 13% Go's scheduler.
Its threads also waited 0.5 to 1.5 s in each second for a processor, although three cores were idle. A generator used 1.4 to 1.8 of its 6 cores, and its tunnel 0.6 to 0.9.

### Half, 90% and the last

Nine replicas were made slow in each run. These are the seconds from the end of a fault until its victim was in step again.

| Disk | Slow syncs, three times | Starved, three times | Lossy | Half | The last that returned |
|---|---|---|---|--:|--:|
| 8 GB | 0, 0, 0 | 5, 5, 6 | 2 | 2 | 6 |
| 24 GB | 0, 0, 0 | 9, 15, 15 | 3 | 3 | 15 |

Of so few, the 90% is the last. The last two lossy replicas of each run are left out, since they had not returned when it ended 4 s later.
A starved replica misses 350 MB of log, and gets 29 MB more each second. At the disk's rate it could return in 3.6 s.

### Why the last were last

- **Calls: a generator's machine stalled.** In the healthy and fault columns, one generator of four had an echo of 150 to 1,100 ms for a few seconds, and its tunnel dropped packets. The other three had a p99 of 101 to 106 ms over the whole run, and failed no command.
  During those stalls our client did hold calls back: 1,145 ms of the slowest 1%'s 1,495. These runs do not show whether sending them would have been better.
- **Calls, otherwise: a late first copy.** With no fault, the slowest 1% took 154 ms: 18 before the generator made the call, 4 in our client, 40 until a hedge left, 88 for the last copy, and 4 to wake the caller. The echo's own p99 was 19 to 80 ms.
- **Replicas: a poor donor, and then a poor leader.** The two that took 15 s passed over their first donor, whose host was taking 3 to 4 cores. That machine was elected all the same while they were out. The next fault then left four of five replicas slow or behind, and most of that run's failures followed.

## Beside `dd9a6d4a`

| Disk | Program | Failed, of 8.8 million | Where | Settled p99 with a pair slow: syncs, processor, loss |
|---|---|--:|---|---|
| 24 GB | `7a51bb65` | **172,947** | the last fault, and one starved generator | 201, 130, 5,525 |
| 24 GB | `dd9a6d4a` | **51,336** | that generator | 92, 210, failures |
| 8 GB | `7a51bb65` | **424** | one stalled generator | 75, 69, 123 |
| 8 GB | `dd9a6d4a` | **15,644** | all generators | 411, 284, failures |

The three machines were replaced between the two pairs, so only the rows of a pair can be compared. Small disks no longer seem to cost anything. The first pair is worse than before, and one void run each cannot say why.
No answer was found wrong, and no lease was lost. Porcupine, the second check, gave up on ten keys in each.

## Pushed until it breaks

Each load rose every 10 s, on disks of 24 GB.

| Load | Carried whole | Most answered in a second | At the highest load | The disks' limit | What broke first |
|---|--:|--:|---|--:|---|
| Mixed, 3,000 clients | 150,000, but for 8 calls | 188,000 | 113,000 of 240,000 | 260,000 | the detector, once the tunnel dropped packets |
| Writes of 1 KB, 3,000 clients | 75,000 | 106,000 | 86,000 of 120,000 | 110,000 | the disks, with a checkpoint beside the log; then the detector |
| Mixed, 40 bare connections | not measured | 264,000 | 252,000 of 360,000 | 260,000 | the disks |

The disks' limit is 125 MB over the log's bytes for each command, with no checkpoint. Bare connections cannot leave a slow replica, so a fifth of their calls failed from 120,000 on, when a host starved one.

**The detector turns a full network into a collapse.** At 145,000 packets a second, one replica's tunnel began to drop some. There followed 38 verdicts and four changes of leader in 20 s, each of which moved the clients to fewer replicas, whose tunnels then dropped more.
The evidence was such as "loses 0.7% of packets against 0.6% on its peers" and "its link is full at 1 Mbit/s, having carried 844 Mbit/s". The link's owner never took part, because this queue is beyond the network device.
No replica used more than 3.2 of its 8 cores. Calls stopped failing 6 s after the load fell back.

## What to do next

1. The machines mostly wait, so coordination is what to change: the third round trip, and `apply`, whose median grows from 1.4 ms to 5.4 at 150,000 a second.
2. Loss that moves with the clients is load, and should draw no verdict.
3. A starved replica must return before the next fault, even on a poor machine.

## What went wrong

- One run was started before the last had ended, and its generators stored keys in the older cluster. That run is lost. The check of the run without faults rightly reported 13,494 revisions that no answer explained, all made after its load. Without `--exclusive` it found nothing.
- A load of writes alone gives `lab check` too little to compare the clocks by, so that run was checked with `--clock-error 150ms`.
- The `machines` scenario has only 24,500 leases, as its renewals cannot keep more. These runs gave them a TTL of 20 s, to have 40,000.

## The second table

### The question

The first table predates several changes. Replicas [read their clients once for each batch](gathered-input.md), and [gather for longer across zones and collect a large heap less often](gate.md). Clients [pace a backlog](backlog-pace.md), and dial a silent address again.
The first two save 3 to 13% of the processors' time, which these machines are too noisy to show, so we did not borrow them for that. The pacing of a backlog matters more: commands failed where a generator had stalled, and where a fault began before the last pair had caught up. One machine cannot give each replica a disk and a network stack of its own, and each generator its own processors.

**On the final code, does the main job at full size still fail commands with disks of 8 GB and of 24 GB, and where does its time go?**

The cluster, the scenario, the scripts and the rule for void runs are those of the first table. The plan is three runs with each size of disk, in turn, and every run is reported.

### The answer

**Yes. All six runs failed commands: up to 0.6% of them with 8 GB, and 2 to 8% with 24 GB.** No answer was found wrong, no lease was lost, and no replica crashed. Porcupine gave up on five to ten keys in each run.
**The larger disk is the worse one, and the cause seems to be ours.** With 24 GB a starved replica catches up too slowly, so the next fault leaves no healthy majority.

**Every run is void again,** and the hosts were busier than for the first table. So these runs cannot say whether the changes since then helped or harmed. They are of `35c081d3`, in this order, on the same ten machines, which were held for 31 core-hours. [The raw figures](data/where-the-time-goes/second.txt) have every second.

| Run | Disk | Failed, of 8.8 million | Healthy median and p99, ms | Settled p99 with a pair slow: syncs, processor, loss | Recoveries over 5 s, of six | Void by: most cores taken from a machine; worst echo's p99, ms |
|--:|---|--:|--:|---|--:|--:|
| 1 | 8 GB | **692** | 18, 48 | 186, 58, 168 | 2 | 4.7; 53 |
| 2 | 24 GB | **193,080** | 35, 244 | 130, 74, failures | 1 | 3.1; 91 |
| 3 | 8 GB | **16,323** | 26, 365 | 891, 2,933, 725 | 3 | 4.1; 210 |
| 4 | 24 GB | **290,985** | 21, 384 | 276, 144, failures | 1 | 2.5; 183 |
| 5 | 8 GB | **55,357** | 25, 157 | 265, 476, failures | 3 | 2.9; 100 |
| 6 | 24 GB | **721,235** | 28, 783 | failures, 142, failures | 2 | 4.3; 99 |

The last column is of the healthy period. A recovery is judged against the healthy p99, so a high one flatters it.

### The table

Times are in ms, as the median and then p99. Each figure is the median of the six runs' figures, unless its row names a run. Calls that failed are left out. The limits are counted as for the first table.

| | Healthy | Fault | Catch-up |
|---|--:|--:|--:|
| **A call, from when it was due** | **25, 299** | **31, 2,143** | **25, 212** |
| The same in run 1, the best | 18, 48 | 24, 301 | 17, 97 |
| The same in run 6, which failed most | 28, 811 | 39, 2,980 | 37, 352 |
| The limit on these machines when idle | 5.4 | 5.4 | 5.4 |
| The limit at the round trips measured meanwhile | 15 | 14 | 14 |
| *In the generator* | | | |
| Until it makes the call | 0.3, 24 | 0.2, 20 | 0.2, 21 |
| Until our client sends the first copy | 0.01, 0.6 | 0.01, 1,696 | 0.01, 0.2 |
| Until it sends the last copy | 0, 77 | 0, 115 | 0, 76 |
| Until it has read the answer | 24, 180 | 29, 449 | 24, 138 |
| Until the caller runs | 0.01, 6.5 | 0.02, 6.1 | 0.02, 5.8 |
| *A write's stages in its replica* | | | |
| `socket` | 0.1, 1.8 | 0.1, 2.3 | 0.1, 1.8 |
| `frontend` | 0.4, 7.3 | 0.5, 568 | 0.4, 4.9 |
| `leader` | 6.5, 33 | 4.8, 54 | 5.5, 32 |
| `sync` | 1.7, 12 | 2.8, 34 | 1.8, 17 |
| `quorum` | 4.8, 24 | 6.0, 103 | 4.6, 30 |
| `apply` | 1.7, 13 | 2.3, 22 | 1.7, 14 |
| `answer` | 0.2, 1.9 | 0.2, 3.3 | 0.2, 2.3 |
| *A read's three longest* | | | |
| `leader` | 2.8, 19 | 0.1, 50 | 0.1, 23 |
| `quorum` | 6.1, 30 | 7.5, 105 | 5.8, 36 |
| `apply` | 1.4, 14 | 2.0, 31 | 1.5, 16 |
| *The mean replica's 8 cores* | | | |
| Our process | 21% | 18% | 22% |
| The tunnel, interrupts and the rest of the kernel | 15% | 14% | 16% |
| Idle, with a write to the disk outstanding | 2% | 2% | 3% |
| Idle, waiting for calls and peers | 40% | 49% | 40% |
| Taken by the host | 20% | 15% | 17% |
| MB a second to the disk, of 125; to the network | 50; 33 | 47; 29 | 62; 36 |

The median call takes 1.4 to 2.4 times the limit at the measured round trips, and the shares are those of the first table: the machines mostly wait for each other.
Under a fault, the slowest 1% of calls spent 2.2 s of 3.2 in our client before their first copy left. That is the backlog of a cluster which answers less than it is sent, or of a generator which has stalled.

### Half, 90% and the last

These are the seconds from the end of a fault until its victim was in step again, over the three runs with each disk. The last lossy pair of each run is left out, as before.

| Disk | Slow syncs, nine times | Starved, nine times | Lossy | Half | 90% | The last |
|---|---|---|---|--:|--:|--:|
| 8 GB | all 0 | 4, 5, 5, 5, 5, 6, 6, 6, 9 | 2, 2, 5 | 2 | 6 | 9 |
| 24 GB | all 0 | 6, 9, 10, 10, 12, 14, 21, 22, over 26 | 1, 6, 9 | 6 | 21 | over 26 |

The limit for a starved replica is still 3.6 s, and the next fault begins after 10.

### Why the last were last

- **With 24 GB, donors read the missed log from their disks, about as fast as it grows.** A donor with ample disk keeps only 128 MiB of log in memory (`Replica.tailBytes`). One with 8 GB keeps all that a peer lacks, which reached 288 MB in run 1.
  In run 1 the starved pair applied 1,900 to 4,400 entries a second, and was back in 6 s. In run 2 it applied about 400, while the log grew by 400 to 700 and two donors read 8 to 33 MB a second from their disks. In run 4 it applied 200 to 2,200.
  The disk's owner guarantees such reads 30 MB a second (`diskowner.ampleShare`), and this log grows by 29. That is the likely cause, but no run has varied it.
- **They then copied the state, after a checkpoint of their own.** Four of the nine starved replicas with 24 GB did so, and none with 8 GB. The checkpoint took 4 to 13 s, and the copy 2 to 8 s more. So the donors must have refused their log. The replicas lacked under half of the 1.3 GB at which a donor should refuse, and nothing records the reason.
- **So the last fault fell on two of only three replicas in step.** Writes then needed a replica that lost 10% of its packets. That accounts for all the failures of runs 2 and 4, and 279,000 of run 6. Most were refusals with "too many requests".
- **The hosts made a third slow replica.** In run 6 they took over five cores from one replica and four from another, while two more had slow syncs, and 442,000 commands failed. In the last fault of run 5 they took two to four cores from each of the three healthy replicas.
- **With 8 GB, three replicas wrote bases at once.** In the last fault of run 1, these were the three healthy ones, at 80 to 115 MB a second each. Its 692 failures all came then.
- **A generator stalled.** In run 3, one generator whose host took over half of its cores had all but 17 of the failures.

The first table blamed its slow returns with 24 GB on a poor donor's host. These runs suggest that the size of the disk matters more. Hosts still had a part: the one that needed over 26 s was losing five cores to its host.

### What stands in the way

1. **Catching up from a donor's disk must outrun the log.** The donors could keep a lagging peer's log in memory whatever the size of the disk, as they do with 8 GB, or the reads could be guaranteed a multiple of the log's rate. Neither has been tried, and no test shows the fault yet. A donor should also log why it refuses.
2. **Bases on small disks still overlap,** since each replica's last one took 31 to 69 s and there are five to write.
3. **These hosts cannot give a valid run.** All fourteen runs of both tables were void. The median needs calm hosts, and then the removal of the third round trip, to come within twice the idle limit.
