# Simulating processors, links and load

**The simulator now shows both failures that only real runs had: a slow leader that is excused during a burst, and healthy leaders deposed on
noisy machines.** Nothing was added to the policy to make it so. The figures are from commit `dd1561c`, whose health policy, client and admission
are those of `9e4ca84` ([raw](data/scenarios-dd1561c.txt); [how to run it](../docs/internals/testing.md#simulated-scenarios)).

| Scenario, seeds 1 to 3 | Recovery | Failed commands | Changes of leader without a fault |
|---|---|---|---|
| A burst to 100,000 a second, no fault | | 0 | 0 |
| The leader's link is cut to 1,000 Mbit/s in it | **never: the leader stays** | **17,860; 13,770; 14,620** | 0 |
| To 400 Mbit/s, with a slow disk on a follower | 1.6 to 1.7 s | 90; 0; 70 | 0 |
| The leader is left 1.2 cores | 4.3 to 5.4 s | 0 | 0 |
| 0.4 cores | 1.5 to 1.6 s | 0; 100; 40 | 0 |
| Its cores run four times slower | 0.5 to 2.3 s | 0 | 0 |
| Noisy virtual machines for 20 s, no fault | | 0 | **2; 0; 2** |
| The same for 30 s, with three faults | up to 4.9 s | 80; **58,310**; 0 | **4; 4; 5**, against 3 each with one |
| Load creeps to twice saturation, seed 1: without quotas; with | | | **6; 6** |

The virtual machines fail as real ones did. Each verdict goes to every connection, cards drop packets, clients pile onto two replicas, and the next
leader is accused. In seed 2 the false alarms used up the detector's patience, and a leader with 5% of a core then stayed for 2.9 s.
The failure in a burst is milder than the real one, in which 192,719 commands failed at 400 Mbit/s. Here that fault soon passes the 150 ms that a surge
excuses, and it takes a milder one to stay below it.

## The problem

Work in the simulator was nearly free, links had no limit, and the load was a few hundred requests a second. A busy replica could not exist, so
no test could show that the policy confused it with a slow one.

## The fit

Costs were set by hand from real runs, in two rounds. They are a fit, and not a measurement of each part.

| 1 KB writes a second | Real: p50 / p99 ms; cores | Simulated |
|---|---|---|
| 60,000 | 3.6 / 5.6; 1.4 to 2.0 | 3.6 / 4.9; 1.2 to 1.9 |
| 180,000 | 8.6 / 27; under 3 | 13 / 20; 2.1 to 2.8 |
| saturation | about 250,000 | 255,000 |

One figure was not fitted. With every replica paused for a tenth of the time, mixed traffic has 3.1 / 21 ms on real replicas and 3.1 / 17 here.

## Options

| Option | Result |
|---|---|
| One simulated command for 20 real ones | A little quicker, but the burst's failure vanished: the surge rule ignores loads under 4 MiB a second, and saw too little. |
| **One for 10** | About 0.7 s of a core for each simulated second. Peers' messages, which do not scale, are much of that. |
| One queue of work for the whole machine | Not built. After a quota's period the backlog of packets would run before the loop, where real threads share the time. |

## What it showed of the new policies

At `16ffd40` ([raw](data/scenarios-16ffd40.txt)) every fault in a burst is got over within 300 ms with no failed command, and creeping load
changes no leader. Since the first table, keys are prepared more slowly and changes of leader during that time count too.

The first version of the new failover still made 14 changes without a fault in four runs on the virtual machines. Its limit on silence allowed for
their pauses, but two rules for verdicts did not: one pause over a fixed length, and replies that stay late, as they do while a pause's backlog drains.
Allowing for the normal pause in the first alone left 14 in four runs, and in the second alone 5 in three. With both there are 2 in three.

These still fail, and the tests of the first three are skipped:

| Scenario | What happens | Why |
|---|---|---|
| `vms-faults`, seeds 1 and 3 | p99 is not back within 2x in 5 s, and in seed 1 stays at 1 to 2 s | Bringing a healed follower up to date fills the leader's link for over ten seconds. The slow disk's misses are single bad seconds, as runs without faults have too. |
| `narrow-step`, `narrow-creep` | 3 and 5 changes of leader | Nothing measures a link's capacity, so a full link passes for a slow one, and the budget allows four changes in six seconds. |
| `creep-quotas` | normal after 2.1 s, against 2 | [Since met](admission.md#refusals-and-the-client), and its test now runs. |
| `random`, seed 14 | p99 stays at 9 ms, against a limit of 8.8 | A follower with cores seven times slower answers too soon for a hedge, and its cost for each command draws no verdict. |

A frozen leader is replaced after 15 ms, and yet stalls one window in three seeds of five. Every waiting call is hedged, which adds to the backlog.
When only those sent to the frozen replica were, as no client could arrange, it was one seed in five.

## Wrong guesses

- One thread sent to all peers. A backlog for a throttled follower then delayed the healthy ones, and a healthy leader was deposed for it.
  A server has a goroutine for each, and now the model has.
- Every change of status was pushed to every connection, which the server did only for verdicts. That alone took p99 from 5 to 15 ms with a
  change of leader each second, which shows what such a push costs.
