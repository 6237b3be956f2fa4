# The referee's random workloads

**At `a2e84b2`, `random-1` to `random-10` were all clean, but two missed the 5 s, and the median `own_stalled` was 250 ms against a target of 0.**
Both misses came in runs where the host took over 200 s from the cores, and neither recurred when its episode was repeated. They are not cured. The runs also led to two small
changes (`71b551d`): a lossy leader is replaced without waiting out the noise, and a follower with a small CPU quota is passed over as a successor.
[Raw runs](data/random-workloads.txt).

## The ten runs

Each ran once, on a virtual machine of 32 cores that ran nothing else. `machine_stopped` was 0 in all, and no change of leader came without a fault. Times are in ms.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Steal in the whole run, s | 30 | 230 | 210 | 65 | 66 | 186 | 7 | 50 | 204 | 30 |
| Worst recovery | 50 | 150 | **5,250** | 150 | 50 | 50 | 100 | 50 | **never** | 50 |
| `own_stalled` | 100 | **1,000** | **600** | 400 | 100 | 100 | 100 | 300 | **1,600** | 200 |

In both misses p50 and p99 had risen ten seconds *before* the fault, with no fault or burst in force. Steal was not recorded second by second in those runs,
so the cause is likely and not proved. We repeated the two episodes on a shared machine, with such a record:

| Episode | Recovery in the ten runs | Repeated | Steal during the repeat, cores |
|---|--:|--:|--:|
| `random-9`: a follower loses 17% | never | 0 | under 0.2 |
| `random-3`: a slow disk on the leader, and 1.14 cores on a follower; repeated with 100,000 keys | 5,250 | 0 | 0.4 to 2.4 |

Over four such runs, the seconds with under 60,000 commands and no fault beginning or ending show what steal does. About three cores of it double p99,
and `machine_stopped` sees little of it. A run whose steal begins after its healthy seconds can so miss the 5 s whatever the fault.

| Steal, cores | Seconds | Median p50, ms | Median p99, ms |
|---|--:|--:|--:|
| under 0.5 | 66 | 3.2 | 5.1 |
| 0.5 to 1.5 | 20 | 3.4 | 6.6 |
| 1.5 to 3 | 11 | 3.9 | 8.5 |
| over 3 | 7 | 4.6 | 10.3 |

In the simulator, 120 new seeds of `Random` recovered within 400 ms and stalled for at most 300.

## What changed, and what each gains by itself

| Rule | Measure | Without it | With it |
|---|---|---|---|
| A verdict for lost packets need not outlast the noise, since a pause loses none | `loss-pauses`, 8 seeds: time to the change | 155 to 264 ms | 30 to 53 ms |
| | Real replicas, 2% loss: faults that stalled a window | 4 of 4 | 0 of 3; 0 of 3 more in the trial below |
| A follower with a smaller quota than a quorum's is passed over, in an election and in a handover | `small-quota-election`, the 4 seeds of 8 where it is next in turn: changes; p99 of that second | 2; 17 to 19 ms | 1; 11 to 12 ms |
| | `small-quota-handover`, the same | 2; 16 to 17 ms | 1; 4.7 ms |

The logs showed the first: a leader stayed for 63 and 73 ms after its verdict. Those real runs did not alternate. The second has been seen only in the simulator.
A handover now also passes over a link that proved narrow. In the simulator, the first saves no stalled window.

## What was not changed

| Option | Why not |
|---|---|
| Allow 2 ms of silence in place of 5 | A starved leader stalled a window in 6 faults of 8, against 7 of 8, in one run each and with more steal. That is too little to risk more needless changes. |
| Have followers find a narrowed link from what they receive | Not built. It could save one window of two. It needs a second meter, and a way to tell a burst of large values from a narrow link. |
| Try a failed replacement again sooner than a second | No real run and no seed showed a recovery that it would explain. |

## What is still wrong

- **A starved leader nearly always costs one window,** whose p99 is mostly 26 to 35 ms. It is found after 5 ms plus 7 to 15, and the election and the first commit follow. This is why the median is not 0.
- **A narrowed link takes about 60 ms to find,** and costs one or two windows. The leader knows after 20, but its report waits in the queue that it reports.
- A quota is read every 200 ms, and loss shows only after several packets. So a follower that goes slow at the same moment as the leader can still be elected, and is replaced 30 to 70 ms later.
- `random-2` and `random-3` had single seconds with a p99 of 40 to 79 ms, between one and six seconds after a fault had ended. The cause is not known, and a repeat of two such episodes had none.
- In two of the five repeats on the shared machine, a healthy leader was replaced for silence while the keys were being stored.
