# Each client routes by its own measurements

**Conclusion.** Calls go to the connection with the fewest unanswered, a late call is hedged, and the race between its two copies is the evidence
against a replica. Verdicts are hints that ride on other frames. The client, the relay and the simulator share these rules, in package `routing`
([how it works](../docs/internals/slowness.md#where-a-call-goes)). This replaces the design of [hedging](hedging.md).

**Problem.** A verdict went to 6,000 connections at once, and all clients moved together: on separate machines up to 48,000 of 60,000 commands a second
then landed on one replica. A client needed three lost races to move by itself, and hedged one call at a time, so a busy one could not move its backlog
before its calls were 25 ms old. The relay had rules of its own, and did not hedge.

## Two designs

Both have the same hedges and penalties. *Home and standby* (`-sticky` in c0ad4b1, removed in 628df76) sends everything to one replica until that is penalized.
*Spreading* sends each call to the shortest queue, and gives a busy client a connection to every replica. These figures are from a model of a fleet, without consensus
([data](data/routing-model.txt)): 600 quiet clients at 20 calls a second, or 8 busy ones at 2,500, with a healthy p99 of 5.3 ms.

| | Home and standby | Spreading |
|---|--:|--:|
| Quiet, worst p99 of any 100 ms: a frozen follower; a frozen leader; two frozen | 14.3; 18.4; 23.7 ms | 13.1; 18.4; 18.5 ms |
| Busy, a frozen follower: the most loaded replica's share | 63% | 26% |
| Busy, on a noisy host: p99; dials in 8 s | 15.0 ms; 96 | 13.8 ms; 0 |
| Busy, in overload: copies for each call; dials in 4 s | 1.14; 66 | 1.08; 0 |

For quiet clients they are nearly the same. Eight busy clients cannot be spread evenly over five replicas by chance: the 63% is one draw, in which five shared a home.
Spreading wins, at a price in packets. With real replicas and 8 clients at 60,000 calls a second, the clients used 2.1 cores with a home and 2.8 spread in one pair of runs.
In another pair they used 4.2 cores when each call chose afresh, and 3.6 when calls went in runs, as they now do. The machine was busy with other work, so
only runs within a pair compare, and roughly.

In that second pair, with followers frozen, starved and losing 10 to 30% of their packets, the runs had 0 and 100 ms of windows over 25 ms. With 3,000 clients the machine was
too busy to rank anything: the previous client and this one each had runs with seconds over 25 ms before any fault ([all runs](data/routing-runs.csv)).

## What failed

- **Deleting the rule for a client that is short of CPU.** We took it for a patch for one run. But in a burst to 120,000 calls a second, 3,000 clients in one process fell
  hundreds of milliseconds behind, in each of five runs. Go runs timers before it polls sockets, so the timers of late calls starved the readers. Our first remedy, a look at the socket for each
  late call, stopped the hedges and not the collapse: the timers took 42% of the CPU. Now unread input puts off all of a client's timers, for eight times as long as it has waited, and they take 2%.
  Two runs then failed no call, against 2,229 and 116; the previous client failed 0, 0 and 1,005.
- With ties broken by preference, four busy clients put 19% to 32% of their calls on each of four replicas. Equals now take turns while calls overlap.
- Sending a quiet client's second call to its second connection at once made twice as many clients meet a faulty replica. It now stays on the first for up to four.
- Ten hedges saved for each quiet client made 1.5 copies of each call in the first second of an overload. Four make 1.2.
- A replica that is 7 ms behind wins its races, since the hedge starts 8 ms late. So a late winner with a prompt hedge is charged too. That then charged
  healthy replicas twice for one change of leader, until calls that were late together counted once. A quiet fleet still misses twice its healthy p99 there, by about 0.2 ms, with three seeds of five; charging repeats more did not help.
  Such a fault is left to the verdict. With one of those seeds, 600 quiet clients were also spread 22% to 29%, and a freeze on a noisy host left 4 calls over 50 ms.
- We switched off each of 30 rules in turn. Four made no difference to any scenario, and were deleted: longer waits as the budget ran down, sampling only a call's newest copy,
  sampling the loser, and a charge for a late loser.
- If replicas come out of a 300 ms stall up to 60 ms apart, 12% of quiet clients' connections are avoided for a while. Up to the winner's own lateness is forgiven, but a call hedged near the end has none.
- A quiet client whose two replicas are both 100 ms behind, and still acknowledge hedges, waits for the verdict. That is a tenth of the clients, and one window with a p99 of 100 ms.
