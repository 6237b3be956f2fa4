# Two slow replicas, across zones and at peak (B513)

**Problem.** With round trips of 2 ms the referee's `two-slow` took 2,450 ms to recover, against an aim of 1,000.

**Wrong guess.** That the healthy three were worn out by hedges, or by clients that move at once. In the scenarios, at 130,000 commands a second, clients sent 1 to 10% more copies in a fault's first second.
All nineteen cases, with either retransmission timeout, recovered within 400 ms. So routing was left alone. The time went on deciding to replace the leader.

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

One attempt, at `861b0a1` and with B510 and B511, says little: the host took 10 to 18 of the 32 cores for half of every 16 s, and all six runs failed hundreds of thousands of commands.
In the calm seconds of `large-fleet`, p99 was 13 to 25 with two slow and 10 to 17 without. The busiest replica used about 3.2 cores either way, and the clients 10 of their 12.
With 2 ms round trips the clients and the delay lines use 9 to 10 at only 60,000 a second, so any backlog drains slowly there.
