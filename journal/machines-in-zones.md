# Separate machines in three zones

**The question.** Does the promise hold with real kernels, disks and links? One machine cannot say. There the five replicas share a kernel, a clock and a page cache,
their packets never leave memory, and a pause of the host stops them all together. At `db2dd87`, [9 recoveries of 36 missed the 5 s](noisy-machines.md) on separate machines, and none on one.
Replication, catch-up and checkpoints have been redesigned since, and [pass on one machine](zones-and-peak-measured.md).

**The smallest cluster that answers it** has five replicas of 6 cores, since one used up to 4 before, and a generator of 8 cores in each zone, since 16 cores in all were 82 to 95% busy.
The replicas are taken as they come, with default flags and capped disks, at 60,000 commands a second. They get the three faults on the leader and on a pair, the loss of the leader's zone, and a power cut of all.

## Method

`lab replica`, `lab load` and `lab check`, with 3,000 clients and 2 GB. The replicas were two, two and one to a zone. Each had a disk of 8 GB, capped at 125 MiB and about 3,000 synced writes a second.
No delay was added between zones, since the machines' own round trips were already over 2 ms: a TCP echo took 4 to 8 ms at the median under load. Packets cross a tunnel that uses the machines' cores, and are up to 60,000 bytes long.
[The raw data](data/machines-in-zones.txt) has every second of every run, with each machine's steal and echo.

## At `8f1d38b1`

Three runs on one set of machines. Hosts took 0.0 to 0.4 cores from a replica on average, and 0.9 at most. **No answer was wrong, and no lease was lost. The promise did not hold.**

| | Run 1: `machines` | Run 3: all six faults on a pair |
|---|---|---|
| Healthy p50, p99; median echo, ms | 32, 97; 6.5 | 21, 62; 4.7 |
| Recovery from disk, CPU and loss, s | leader: 0, **6.95**, 0 | pair: 0, **10.2**, **never** |
| The same, for the next three | pair: 0, **never**, **never** | pair: **5.45**, **never**, **never** |
| Failed commands, of 8.8 million | **786,213** | **663,867** |

In run 2 the leader's zone, of two replicas, was cut off for 12 s. No command failed, and p99 was 276 ms for one second. Then all five lost power.
They served again 29 s later, of which 26 went on reading 3.4 GB at the disk's cap. The 1.6 million commands that were due meanwhile failed, and every confirmed write was there.

### Why commands failed

- **B631: a base ran out of room, and its replica stopped logging.** It struck at the same fault in both runs. The cluster stood nearly still for 12 s, since two others were starved.
  Our first guess was that a laggard never came back to the leader's appends. The metrics of run 3 showed the log standing at 1.2 GB until the base ended.
  A base of 2.85 GB was paced to 55 MB/s beside a log of 26, and was hurried only in the last eighth of its room, which suits a disk eight times as fast as the log.
  It is now hurried whenever its pace so far would not end it in time, and it begins as early as the last file's pace calls for.
  In a model of that disk the log stood still for 60 s of 600, and now for none, even with a hang of 10 s. The disk was smaller than docs/capacity.md asked for at this rate.
- **A short fault cost a long copy.** A replica that was starved for 12 s missed 310 MB of log, but copied 600 to 900 MB of state, in 11 to 19 s. The next pair of faults then found three replicas out.

## Again, after those two were mended

**The question.** Do the same runs now pass? B631's fix has been tried only in a model, and catching up from a peer's log on disk only on one machine, whose replicas share a disk.
The cluster, its caps and the scenarios are as before.

At `f7ea0b2f`, on a second set, no log stood still, and two starved replicas cost no command. **But 559,685 commands failed in `machines`, and 1,914,522 with every fault on a pair.**
Hosts took up to 1.0 cores from a replica on average, and 2.5 at most, and the echo took 4 to 5 ms. Neither record was checked. The first was lost in copying. The second needed `--clock-error`, and the machines were given back too soon for that.

- **B632: a fault of 12 s cost a copy of the whole state.** The donors' disks had no room to keep log for a laggard, and their memory kept only 128 MB of it, out of a budget of 18 GB.
  The laggard, amid a base on a tight disk, then copied all 3 GB, in 46 to 101 s. B631's earlier bases made that likelier. Commands failed only in faults that began while a third replica was still copying.
  Where the disk has no room, that log now stays in memory, within the share that a copy already had.

## A third time

**The question.** With B632 mended, does a replica return before the next fault, and does the promise then hold? The power cut is repeated too, since a start has been rewritten.

Four runs on a third set ([raw](data/machines-in-zones-3.txt)). Hosts took 0.0 to 0.6 cores from a replica on average, and 1.6 at most. **No answer was wrong, and no lease was lost.
Faults on the leader passed, six of six. Of twelve on a pair, seven missed the 5 s.**

| | `machines`, `88889b56` | All on a pair, `88889b56` | `machines`, `8436d477`, disks of 24 GB |
|---|---|---|---|
| Healthy p50, p99; median echo, ms | 16, 50; 3.7 | 22, 67; 3.6 | 23, 78; 5.2 |
| Recovery from disk, CPU and loss, s | leader: 0, 0.8, 0 | pair: 0, **9.2**, 1.15 | leader: 0, 0.35, 0 |
| The same, for the next three | pair: **never**, **never**, **never** | pair: **8.35**, 4.95, **never** | pair: 0, 1.7, **never** |
| Failed commands, nearly all in the last fault | **362,677** | **347,570** | **64,755** |

The last column is an added run, with the same caps on a larger disk. It does not replace the others.
In the fourth run, at `8436d477`, the loss of the leader's zone failed no command, and p99 was 336 ms for one second. After the power cut, starts took 25 to 34 s at the disk's cap, 1.8 million commands failed, and no confirmed write was lost.

In the first column a donor dropped the laggards' log from memory when its own base ended, since its disk then seemed to have room. `8436d477` mends that, and has not had these faults on small disks.

## A fourth time

**The question.** A laggard now asks every healthy follower for its log before it copies state, and clients keep a connection to one that is catching up. Both answer faults that only separate machines showed.
Do faults on a pair now pass? The cluster, its caps and the first two scenarios are as before.

Two runs at `d4257b2b`, on a fourth set ([raw](data/machines-in-zones-4.txt)). Hosts took up to 0.1 cores from a replica on average, and 0.9 from one generator.
**No replica copied its state, no answer was found wrong, and no lease was lost. But the promise still did not hold: one of three faults on the leader missed the 5 s, and seven of nine on a pair.**

| | `machines` | All on a pair |
|---|---|---|
| Healthy p50, p99; median echo, ms | 18, 52; 3.2 | 20, 55; 4.0 |
| Recovery from disk, CPU and loss, s | leader: 0, 0.6, **never** | pair: 0, 0.6, **8.45** |
| The same, for the next three | pair: **8.4**, **never**, **never** | pair: **never**, **never**, **9.5** |
| Failed commands, of 8.8 million | **353,587** | **93,055** |

That is no better than the third set. So we were wrong to take the copies for the main cause. One set of machines cannot show whether the two changes cost anything.
The second check, by porcupine, gave up on ten of its keys in each run.

## What is still wrong

- **The replicas that are left have links that stall.** With two lossy, a TCP echo between two healthy machines took 4 to 56 ms at the median, and up to 350. That echo does not pass through Steadyhand.
  Their tunnels may be at their limit. We did not measure what one can carry, nor try a lower rate.
- **A disk of 8 GB is nearly always writing a base.** Each took 30 to 62 s, often at the disk's cap, and all five replicas wrote theirs together. Taking turns [lost under the earlier design](busy-disk.md), and was not tried again.
- **On a tight disk, hurried bases slow the syncs.** The replicas are then judged slow, and once no successor was elected for 2 s. One log also stood still for 2 s.
- **Healthy p99 is 50 to 97 ms,** at four to five times the echo at the median. Earlier sets of 8-core machines, with round trips under 2 ms at rest and no cap on their disks, had 23 to 67. We have not run the two versions on one set.
