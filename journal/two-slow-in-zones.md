# Two slow replicas, across zones and at peak (B513)

**Problem.** With round trips of 2 ms the referee's `two-slow` took 2,450 ms to recover, against an aim of 1,000.

**The first guess** was that the healthy three were worn out by hedges, or by clients that move at once. But in the scenarios, at 130,000 commands a second, clients sent 1 to 10% more copies in a fault's first second.
All nineteen cases, with either retransmission timeout, recovered within 400 ms. There the time went on deciding to replace the leader, so routing was left alone.
That was only half of it: simulated clients have processors without limit, and [real ones do not](#on-real-replicas).

The figures below are from the scenarios, in ms. *Old kernel* gives peers' connections a least retransmission timeout of 200 ms, as before Linux 6.15.

## 1. Distance stood for noise

The [leeway](noisy-machines.md) was made for noisy virtual machines, and is earned by distance alone. A round trip of 1.4 ms earns all of it, and any verdict that is not gross must then stand for 1.9 s.

The leader's leeway is now at most eight times the jitter of a quorum's round trips, which is also known before any long pause has been seen. And loss on the way *to* the leader waits for nothing, since neither a pause nor its clients' leaving bears on that.
One seed each, at 60,000 mixed commands a second:

| Leader; follower | Recovery before | After | Through |
|---|--:|--:|---|
| 20 ms of delay; 0.7 core | 2,100 | 200 | jitter |
| 2% loss; slow disk | 2,000 | 200 | loss |
| The same, old kernel | 2,100 | 200 | loss |
| 2% loss on both | 2,000 | 200 | loss |
| 5% of a core on both | 100, replaced after 75 | 100, after 28 | jitter |
| Six times slower; slow disk | **0** | **700** | jitter |

In the last row clients had already left the leader, and the change itself is what they feel. It came after 2,311 ms before, and did not count.
Shortening the wait for all machines was not tried, since real noisy ones had needed it. **The new bound has not been run on those.** `TestNoisyVMs` passes as it was.

## 2. Each follower waited for its own losses

With two slow, a change needs all three healthy followers. Each needed seven lost packets on its own connection, which a loss may stall for 200 ms. Accusations now say whether the loss is inward, and any healthy member's word will do.
A majority's verdict is still required, and so is the budget.

## 3. The lossy follower took over

It has no verdict yet when a starved leader is replaced. Among equal logs, the successor is now the one that has just lost packets on the fewest links. One lost packet is enough to pass over both its ends.
Each replica fixes its count when it fences, so that all compare the same figures.

Sixteen seeds each, with an old kernel and 20,000 writes a second. Each cell has the median and the worst p99 over the 2.7 s of the fault, and the worst recovery.

| Leader; follower | After 1 | With 2 | With 3 |
|---|---|---|---|
| 5% of a core; 10% loss | 64, 448; 600 | 64, 266; 300 | 59, 258; 400 |
| 10% loss; 5% of a core | 152, 224; 300 | 57, 88; 200 | 57, 88; 200 |
| 10% loss on both | 80, 696; 900 | 43, 296; 400 | 43, 296; 400 |
| Runs of the 48 that changed leader twice | 8 | 8 | 3 |

The worst that remain are second changes, which the budget holds back for up to 250 ms.

## Clients that prefer the shortest way

This was not built. A frontend sends its clients' batches to every follower, so clients that preferred the leader would fill its link again.
Preferring a replica in the client's own zone would save a round trip at the median. But five replicas lie unevenly in three zones, and the p99 is set by the clients that have none near.

## On real replicas

One run each, in turn, on a quiet 32-core machine. The workloads were shortened to 47 s, 500,000 keys and faults of 7 s. All four were clean.
`60869f1a` has many other changes, [fan-out](fan-out.md) among them, so no gain here belongs to these alone.

| Referee | Commit | Healthy p99 | Whole p99 | Recoveries |
|---|---|--:|--:|---|
| `large-fleet` | `861b0a1` | 8.4 | 13.5 | 0, 100, 350 |
| | `60869f1a` | 10.6 | 14.5 | 0, 50, 250 |
| `two-slow -rtt 2ms -link-mbit 2000` | `861b0a1` | 26.7 | 655 | 650, 1,250, 1,950 |
| | `60869f1a` | 23.8 | **1,021** | 0, 550, **3,500** |

In `large-fleet` the busiest replica used 2.7 to 3.3 cores with two slow, and about 3.2 without.

**The aim of 1,000 across zones is missed, and its worst fault did worse than before.** That was loss on the leader beside a starved follower. Both had verdicts within 10 ms of each other, and the leader went 20 ms later.
But the replicas then received only 41,000, 67,000 and 56,000 calls a second, with cores to spare. The clients and the delay lines, which need 10 of their 12 cores when all is well, used 11.
So the backlog was on the clients' side, where a call seems to get dearer once it is late. Which of hedges, pings, dials and moving watches does that has not been profiled.

**Next.** Give the scenarios' clients a shared processor with a cost for each packet, so that this shows there. Then bound the hedges that need no budget, and the pings.

An earlier attempt, with only B510 and B511, says nothing: the host took 10 to 18 cores for half of every 16 s, and all six runs failed hundreds of thousands of commands or more.
