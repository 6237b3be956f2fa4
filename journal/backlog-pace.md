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
