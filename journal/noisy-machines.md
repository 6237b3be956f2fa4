# Noisy machines, and load that creeps

**Between separate machines the leader gets more time, in proportion to the round trip, which is known before any pause has been seen.**
Changes of leader without a fault fell from two to four a run to at most one. On three fresh sets of machines no command failed, and one such change was made in all, which helped.
But on one set four faults of six missed the 5 s, and the last two trial runs before them failed 216,199 commands and 13.
Creeping load no longer changes the leader repeatedly or collapses, but keeps only 57 to 76% of its peak goodput here, against a target of 90.

Each set is nine 8-core virtual machines, taken as they came: five replicas with default flags, and four generators. No memory was touched beforehand.
Packets cross a tunnel that uses the machines' own cores, and hosts took up to 5 cores of the 8. Every figure is one run.

**The latest six sets** are [below](#the-latest-runs). At `a096621` each failed two or three commands, and no leader was replaced without a fault.

## The latest runs

`machines` at `a096621`, once on each of three fresh sets, with no machine swapped and no run repeated. Sets 4 to 6 came afterwards, to try a remedy for the failed commands ([raw](data/noisy-machines-record-2.txt)).

| | Set 1 | Set 2 | Set 3 | Set 4 | Set 5 | Set 6 |
|---|---|---|---|---|---|---|
| Most cores stolen in 10 s: from a replica; a generator | 3.0; 2.8 | 4.1; 3.2 | 4.5; 4.2 | 3.1; 3.2 | 4.6; 2.8 | 3.7; 4.2 |
| **Failed commands**, of 8.8 million | **3** | **2** | **2** | 0 | 0 | 0 |
| Wrong answers; leases lost | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Changes that deposed a leader with a fault; others | 7; 0 | 6; 0 | 6; 0 | 6; 0 | 6; **2** | 6; 0 |
| Healthy p50, p99, ms | 7.8, 22.9 | 10.7, 26.8 | 24.0, 67.2 | 13.2, 57.9 | 12.3, 38.8 | 9.8, 38.3 |
| Recovery from the leader's disk, CPU and loss, s | 0, **9.4**, 0 | 0, 0.35, 0 | 0, 0, 0.2 | 0, 0.2, 0 | 0, **10.9**, 0 | 0, 0.9, 3.7 |
| The same for a pair | **never**, 0.4, 0.25 | 0, **never**, 3.55 | 0, 0.3, 0.35 | 2, 0.35, 0.4 | **7.05**, **5.1**, **never** | **never**, 0.2, **never** |

**All seven failures were "too many requests", in the first second of a fault on a pair.** A call with the usual 5 s cannot be given up so soon. But some increments first try with a deadline of 0.1 to 2 ms, and ask again when it passes.
One that was waiting for room in the client was given up for load instead, which the lab does not retry. That is inferred from the times and the code, and a test of the client shows the same error.
Sets 4 to 6 ran `157fde6` with one change: a call with at most 10 ms is left to its deadline. What was committed is wider: no call is given up for the window in under 100 ms.

Nine recoveries of 36 missed the 5 s, with p99 at 51 to 145 ms. Hosts took 2 to 4 cores from some machine in nearly every fault, missed or not, so we have not shown that they were the cause.
Set 5's two other changes were both reviewed as `unproven`. They deposed a leader whose replies took 49 ms as the load set in, and one that was silent for 108 ms.

Every replica wrote 5 to 13 checkpoints, and [no copy was of the whole state](late-checkpoints.md): the largest was 363 MB.

## The runs for the record

These are earlier: `machines` at `dc8698b`, once on each of three fresh sets. No machine was swapped and no run repeated ([raw](data/noisy-machines-record.txt)).

| | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| Links beforehand, MB/s out | 434 to 769 | 336 to 613 | 263 to 424 |
| Round trips beforehand, ms: medians; worst p99 | 1.2 to 1.7; 5.5 | 1.4 to 2.6; 7.6 | 1.4 to 1.8; 4.2 |
| Most cores stolen from a replica: beforehand; in 10 s of the run | 0.8; 4.1 | 0.9; 3.6 | 0.8; 4.7 |
| The same from a generator, in the run | 4.2 | 4.3 | 3.5 |
| **Failed commands**; wrong answers; leases lost | **0**; 0; 0 | **0**; 0; 0 | **0**; 0; 0 |
| Changes of leader that followed a fault | 6 | 6 | 6 |
| **Others** | **1**, while keys were stored, reviewed as `helped` | **0** | **0** |
| Healthy p50, p99, ms | 9.9, 27.9 | 11.7, 39.5 | 16.4, 55.5 |
| Recovery from the leader's disk, CPU and loss, s | 0, **10.4**, **never** | 0, 0.2, 0.3 | 0, 0.05, 0.15 |
| The same for a pair | **10.4**, 0.3, **never** | 0, 2.5, 0.85 | 0, 0.25, 0 |

In set 1 each faulty leader was replaced within 0.2 s, but in the four misses p99 then stood at 77 to 154 ms, against a limit of 56. One generator's host took 2.5 cores on average, and one replica's 1.9.
We have not shown that those were the cause. These links are also wider than those of [the earlier runs](machines-with-spreading.md), so nothing here says how narrow ones would do.
The generators had eight cores, where they had four then.

## The runs before them

The scenario is `machines`: 60,000 mixed commands a second on 2 GB, with six faults ([raw](data/noisy-machines-trials.txt)). A *needless* change deposed a leader that had no
injected fault, counting from the first key stored. No checked run had a wrong answer or lost a lease. The records of runs 9, 10, 13 and 14 were not checked.

| Runs | Code | Sets | Needless changes (of which reviewed as `helped`) | Failed commands |
|---|---|---|---|---|
| 1 to 4 | `ec18212` | A, B, A, B | 2 (1); 3 (1); 3; 4 (2) | 0; 1,111; 13; **20,487** |
| 5, 6 | with the leeway, and the client's two fixes | C, D | 0; 0 | 34; **6,322** |
| 7, 8 | grave harm does not wait | C, D | 0; 1 | 0; **6,944** |
| 9, 10 | with the changes for overload | C, D | 1; 0 | 0; 0 |
| 11, 12 | nearly `acf003f` | E, F | 0; 0 | 0; 0 |
| 13, 14 | `acf003f`, with a first try at the generator's memory | E, F | 0; 1 | 0; 0 |
| 15, 16 | `7c8c190` | E, F | 0; 0 | **216,199**; 13 |

### Why healthy leaders were replaced

| Cause | Remedy |
|---|---|
| A pause of 30 to 60 ms where the noise was 10, or any pause at the start, when it was 0 | The *leeway*: 32 times what a round trip takes beyond 0.4 ms, up to 30 ms. It is zero within a rack. |
| "Replies take 8 ms against 2", for a moment, as load set in | A verdict must also stand for 64 times the leeway. |
| "Fsync takes 7 ms against 1" on a machine whose host was busy | A sync is not charged for the time that its loop was late. |
| "Loses 8% of packets" just after taking over. One replica's own device had dropped 5,063. | Only loss on the way *to* a leader is gross. |

To choose the limit, every gap between messages was logged in runs 2 to 4, and each replica without a fault was treated as if it had led.
These are the pauses that three followers would have acted on. One in five would have been a leader's.

| Limit on silence | 5 ms + 2.5 × noise | 5 ms + 5 × noise | **22 ms + 2.5 × noise** | 44 ms + 2.5 × noise |
|---|--:|--:|--:|--:|
| Pauses | 17 | 6 | 5 | 2 |

A larger factor would slow every failover on quiet machines, and cannot help while the noise is still zero. A longer memory for noise has the same faults, and was only reasoned about.
The price of the leeway is that a starved leader here is replaced after 50 to 90 ms of silence, where it took 30 to 50.

Waiting longer did harm in three ways, each since removed:

- At first no verdict, however gross, could depose a new leader. In run 5 the heir lost packets too, and stayed for 1.9 s.
- A leader with a small quota is silent for 95 ms at a time, which the limit had come to allow. Leeway now never takes it past 75 ms.
- A leader whose replies take 150 ms now need only have led for the waiting time. Without that, the simulator's worst recovery from a quota is 4.7 s and not 2.3.

`TestNoisyVMs` is no longer skipped, and its limits are the same. Its faults pass on 16 seeds of 16 at `acf003f`. **It has little margin:** on two slightly earlier trees one seed of the 16 failed,
once seed 1, which is the one that the test uses. In that run the leader's card overflowed in the fault's last second. [The rules for links](links.md) did much of this: before them half of 24 seeds failed.

### Why commands failed

- **One hasty call made a whole client give up early** (runs 2 and 3, by the errors and their timing). Once a throttle had kept out a call with a deadline of 2 ms, all others waited for only an eighth of theirs.
  And a refusal from a slow replica throttled the calls to healthy ones. `18c313f` has a test for each, which fails without it.
- **One generator stalled** (runs 4 and 8). Its host took 4.5 to 5 cores, about ten seconds in, and the other three failed nothing. Generators turned out to be touching fresh memory just then:
  the collection before the load made the runtime give back what had been warmed. That is fixed (`7c8c190`), though we have not shown that it drew the steal. Filling the heap before that collection kept only half.
- **The last pair of faults found a third replica still catching up** (runs 6 and 15). A catch-up was always cut to a quarter of its budget, since here every write is over 3 ms late. It is now allowed the leeway.
  Copies of 200 to 430 MB took 3.8 to 9 s in the next two runs, and 4.4 to 11 before, so something else limits them too.

## Load that creeps

The whole lab does not fit one such machine. In six tries its generator fell far behind, and they kept 0 to 12%, with up to five changes of leader. So each replica had its own machine, with a quota of one core or pinned to one,
and the load came from four others ([raw](data/noisy-machines-creep.txt)). No lease was lost in any run that has raw data there.

| Code | Scenario | Least share of peak goodput | Changes of leader | Normal after, ms |
|---|---|---|---|---|
| `ec18212` | `creep-quota` | 70% | 1 | 600 |
| with the first rule for narrowed links | `creep-quota` | 59% | **4** | 1,100 |
| which then allows for a shared quota | `creep-quota` | 70% | 0 | 1,500 |
| the same | `creep` | 53%; in two unchecked runs, one with all replicas on one machine, **under 10%** | 0 | 4,550 |
| with `f744d56` | `creep-quota` | 70% | 0 | 1,150 |
| the same | `creep` | **17%; 9%; 35%** | 0 in the first | never in the first |
| with `d70f032` | `creep` | 61%; 62% | 0; 0 | **5,400**; 0 |
| nearly `acf003f` | `creep-quota` | 76%; 57% | 0; 0 | 500; 1,000 |
| the same, refusing again at once if an overload returns (not kept) | `creep-quota` | 69%; 56% | 0; 1 | 0; 1,300 |

**The collapse was a queue that admission could not see.** On one core a step of the loop took tens of milliseconds, and clients got 0.5 ms of each. So 30 MB of calls stood in front of the door, their deadlines not yet running.
Replicas applied 65,000 commands a second while clients got 6,000 answers in time. Waiting calls now get a third of a long step, and their wait counts against their deadlines (`d70f032`).

**Wrong guess.** We first blamed the window, which had grown to 15 MB. It learnt its base from behind the replica's own backlog, and took back the room of batches that had expired but were still in the log.
Mending both (`f744d56`) left the collapse as it was. With quotas, writes of unknown outcome fell from 96,000 to 38,000, in one pair of runs. The second of those changes has no test of its own.

A replica that is out of cores now gets the same allowance as one at a shared quota. The simulator has no limit on cores, so only a unit test and these runs hold that.

**Why 90% is missed.** Goodput is often lowest just past saturation, and then *rises*: 53, 59, 63, 66 and 72 thousand a second in one run. Renewals are 15% of the load and are always served, so they alone add about 14,000 between the knee and the top.
The lab holds every saturated window to the highest, so it counts that as a loss. We left its measure as it is. Windows at the top also differ by 20% or more, and we have not told the hosts' share of that from ours.

## What is still wrong

- A replica could go without a checkpoint, and then a short fault cost a whole copy (run 15). That is [since put right](late-checkpoints.md).
- **With two replicas out, a weak leader cannot be judged,** since it is then part of the yardstick. Nor does the choice of an heir look at steal. In runs 2 and 6 the leader's host took 3 cores, and p50 was 0.2 to 1.4 s.
- Promise 3 is not kept on every set, as set 1 shows.
- A replacement that finds no successor is not tried again for a second (run 6).
- Followers still draw about 60 verdicts a run, mostly for lag, and each moves their clients.
