# The pace of a backlog

**A backlog asks only for the even rate that empties it in time, and gets less while answers are late.** This replaces the pace in [backlogs](backlogs.md), which searched for spare capacity.
It mends [B1915 and B1916](bugs/b1914-end-of-a-backlog-fails.md#b1915), and not B1914. Figures are from the [scenarios](../docs/internals/testing.md#simulated-scenarios), one seed each unless they say otherwise.

## The problem

p99 must be normal 2 s after an overload. A trace of one client's window showed three faults.

- **A rule kept itself true.** While no answer was prompt, calls near their deadlines went ahead of the pace. Right after an overload none has been prompt, so 300 calls went at once, and answers took 100 ms for three more seconds.
- **The pace rose until an answer was late.** A rationed disk shows no delay until its ration is gone, and then delays everybody.
- **Quiet clients set their queues aside by chance,** in the middle of a surge. Order was restored only after 16 fresh calls had overtaken, which took them over 2 s. By then the backlog was failing.

## What changed, and what each part gained

| Change | Case | Before | After |
|---|---|---|---|
| 1. The rate is what the backlog needs, up to a share that grows with prompt answers. Calls near their deadlines no longer pass fresh ones. | Surges with 50 clients: p99 normal after | disks 2.1 s; processors 3.7 s | within 2 s |
| 2. Order is restored if marks go on for a second. The count of overtaking calls is gone. This was measured with a least share, and with all of the share for calls that are overdue. | Full links across zones, in B1914's first form: failed | 5,030, and 2,660 with the first change | 490 to 780 |
| 3. A client has one probe out at a time. | Processors at three times their capacity: goodput of the first 5 s, of 50,000 | 44,000 to 44,700 | 46,200 to 46,800, in three seeds |
| 4. A queue stays hopeless until after the deadline of the call that it passed over. | Disks, after 60 s: p99 in the second and third seconds | 27 and 25 ms | 9 ms |
| 5. A hopeless queue passes over its last call too. | `client.TestOverloadIsKeptAtTheClient`: a write sent too late, whose outcome is unknown | 12 runs of 300 | none |
| 6. The least floor of the disk's owner follows a disk that is stated to be slow. Scrubbing had 4% of one of 25 MB/s. | Disks, during a checkpoint: goodput, of which 19,350 is required | about 19,800, and under the limit in one seed of three | about 20,500, and over it in four of four |

In the first 1.3 s of that flood of processors, the clients sent 15,000 probes, 11,000 hedges, 6,000 pings and 3,000 dials, for 35,000 answers. Only the probes were cut.

**The cost.** The surge on processors now fails about 78,000 calls, where it failed 39,000. Those were saved by the rule that kept every fresh call late.

## Wrong guesses

- We took B1916 for a seed's bad luck, since it came with scrubbing. It was a rule, and a model of one client shows it.
- A client with no fresh call for a second first sent its backlog unpaced, having nobody to protect. In a fleet of quiet clients that is most of them, and p99 stayed high for 4.7 s.
- The disks' goodput seemed to dip for 200 ms now and then. It comes in lumps of 3,300 writes, one for each sync, and some seconds have one fewer. A shorter allowance for rationing made that worse.

## What stays open

B1914 asks that a surge of 66,000 a second on full links fail nothing. Another test asks that one of 75,000 be over in 2 s, which it can be only if some calls fail.
A quiet client cannot tell the two apart: an unlucky one in the first has as long a queue as a usual one in the second. [The variants](data/backlog-pace-variants.patch) all lie on one line.

| Least share; prompt answers that add a whole one | 66,000: failed across zones; in a rack | 75,000: failed; p99 normal after |
|---|--:|---|
| The old pace | 5,030; 3,390 | 18,410; within 2 s |
| None; 4, with a wider window for old calls | 2,400; 7,650 | 15,200; within 2 s |
| A quarter; 8 | 740; 2,540 | 12,740; within 2 s, or 2.6 s with overdue calls hurried sooner |
| A quarter; 8, with that window, and a late answer only halves the run | 170; 1,660 | 9,150; 2.4 s |
| A half; 2, with that window | **0**; 50 | 1,480; **4.2 s** |
| Always in order | 300; 0 | not run |

We kept an eighth and 8, since the 2 s are the promise. B1914's present, shorter form then fails 300 calls, where it failed 110.
The replica knows what the client cannot. Requests already carry their age, so a frontend could take old writes only while it has no queue. That is what to try next.

## On real processes

[B1540's load](bugs/b1540-far-and-lossy.md), on replicas far apart that lose packets, ran alternately on a machine with five times as much work as cores. Before the change 1,304 and 24,738 calls failed, and after it 81,095 and 7,296.
Only Steadyhand's own clients failed, in their windows. Those runs cannot show whether the new pace is worse there. It may be, since few of their answers count as prompt.

**The referee's `surge`** (round trips of 2 ms, links of 200 Mbit/s) ran once at `3a88f80e`, and is void: the host took 13 cores, and the machine stopped for 4 s. It failed 42,511 commands, lost no lease and changed no leader.
One replica sent almost nothing to clients and kept passing over donors for the rest of the run, which is worth a look on a calm host.

## A pace that follows the present

The pace above took the overload's rate for the capacity, and so [failed a backlog after a fault](bugs/b2345-backlog-trickles.md). A client cannot tell a fault that has ended from a surge that has: in both, the marks stop and the answers are prompt.
It must try. But p99 must be normal 2 s after a surge, and on a rationed disk every try that goes too far delays everybody. These were built, and run on surges of 1.5 times the capacity, one seed each.

| Design | Links, 2,000 clients: failed; p99 normal after | Disks | Processors | B1914 across zones: failed |
|---|---|---|---|--:|
| The old pace | 15,430; 0.7 s | 0; 0.3 s | 82,260; 1.1 s | 1,780 |
| [A rate that rises and falls by a ratio](data/backlog-pace-by-ratio.patch) | 11,310; 0.7 s | 0; **2.8 s** | 60,040; **5.0 s** | 1,270 |
| The old shares of the present rate, with a threshold that adapts to noise | 12,010; 0.7 s | 0; **3.2 s** | 75,620; **4.4 s** | 930 |
| [One unpaced trial](data/backlog-pace-by-trial.patch) of 400 ms, and then 0.6 of what it sent | 1,520; **4.3 s** | 0; 2.0 s | 33,800; **5.2 s** | **0** |

The trial is the simplest, and fails by far the fewest calls. It lost because quiet clients' trials come in waves, each of which delays the next.

The design that was kept has four parts.

1. **The capacity is the present rate of answers, or a guess if that is more.** The guess is the backlog's size times a factor that grows exponentially from the last mark. It is harmless for 2 s, and decisive after 4.
2. **A late answer shortens the run by how late it is,** and does not end it. A busy client always has some late answers, and so never had a run.
3. **A backlog that has overrun the cluster keeps to 0.4 of its top rate,** until the guess outgrows that. Without this, p99 on the disks was normal in 2 s for none of six seeds, and with it for five.
4. **The run adds a whole capacity in a second,** and not in a quarter. A quiet client's step is at least a call in every other round trip, since the slower rise alone raised B1914's failures from about 3,000 to 5,000.

Meanwhile the scenario's disks stopped being stated to the replicas, and its load rose. These rows are from after that.

| | The old pace | Kept |
|---|---|---|
| Disks, six seeds: p99 normal after | 0.4, 1.0, 3.3, 4.1, 4.2, 4.2 s | 0.6, 0.8, 1.6, 1.8, 1.9, 2.9 s |
| Disks, six seeds: failed | 6,340 to 34,550; median 10,670 | 13,640 to 26,140; median 21,100 |
| Links, 2,000 clients: failed | 19,890 | 17,060 |
| B1914 across zones: failed | 3,990 | 3,000 |

**Wrong guesses.**

- A cap of three quarters of the overload's own rate, less the fresh calls, seemed the safe way round a ration. It failed calls that spare capacity could drain, and slowed a mended cluster's backlog to 7 s.
- We took the time since the last mark for the time since the overload. On full disks, answers took 300 ms for 2 s with no mark at all, so the guess began early. The wait for a very late answer now counts for less.

The lab's run with standbys at full load, whose calls also waited in the clients, was not repeated.
