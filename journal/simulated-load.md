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

## The scenarios

[The manual](../docs/internals/testing.md#simulated-scenarios) says how to run them. These are the main ones at cluster version 4, and the package has some forty more, most of them for single bugs.
`-logs` adds the replicas' logs, and `-messages` all that they send each other. Use those with one scenario and one seed.

| Test | What happens | What it requires |
|---|---|---|
| `TestTheModelMatchesRealReplicas` | 60,000, 180,000 and 300,000 writes a second | about the latency, processor use and saturation of real replicas |
| `TestAFaultUnderSteadyLoad` | a slow disk, quota, slow core, loss or freeze | recovery in 0.5 s; a slow leader is replaced |
| `TestAFaultAtPeak` | the like, a second into a burst | recovery in 1 s; the burst alone changes no leader |
| `TestTwoLossyReplicasAtPeakDrawFewCopiesOfCalls` | 10% loss on two, with a retransmission timeout of 200 ms | recovery in 1 s; at most a tenth more copies of calls in any second |
| `TestAMildlySlowLeaderInZonesIsLeftWithinASecond` | delay or 2% loss, with round trips of 2 ms | recovery in 1 s |
| `TestABusyHost` | every replica is paused for a tenth of the time | recovery in 5 s; no change of leader without a fault |
| `TestNoisyVMs` | steal, pauses, slow links with short queues | the same, but one such change is allowed |
| `TestLoadThatCreepsPastSaturation` | up to twice saturation and back, with and without quotas | at most one change; 90% of peak goodput; no lease lost; normal in 2 s |
| `TestALastingOverloadEndsWithItsCause`, `TestASurgeEndsWithItsCause` | three times the capacity of processors, disks or links for 60 s, or 1.5 times for 5 s, with callers that retry at once | 90% of the capacity throughout; no lease lost; no change; normal in 2 s |
| `TestAnOverloadWaitsInTheClients` | more writes than equal quotas allow | the replicas hold no more than an eighth of a second's worth |
| `TestFullLinksDrawNoVerdictAndChangeNoLeader` | links of 200 Mbit/s, and more than they carry for 5 s | no verdict or change; every link is nine tenths used |
| `TestALeaderWithANarrowLinkIsReplacedBeforeAFollowerSlowsToo` | its link falls to 100 Mbit/s, between zones | a change within 0.2 s; recovery in 1 s |
| `TestLinksThatAreAllNarrow` | load steps from nothing to most of a link, or creeps to twice it | at most one change |
| `TestLeadersStopChangingWhenEveryLinkIsOverloaded` | every link narrows for 30 s, under large writes or small | at most six changes |
| `TestABacklogDoesNotFloodTheLeadersLink` | a burst to nearly twice what any link can carry | at most one change; a median under 150 ms |
| `TestDisksThatCannotKeepUpHarmNobody` | two disks of 125 MB/s fall to 8, and the other three write checkpoints | recovery in 1 s, and no window over 25 ms |
| `TestTwoSlowOnSmallDisks` | 2.3 GB on disks of 7.2 GB and 125 MB/s; three pairs of replicas go slow for 12 s | recovery in 1 s, and each is level again within 12 s |
| `TestTwoLeadersInTurnLoseTheirBandwidth` | each is cut to the same rate | recovery in 1 s |
| `TestAFollowerThatCatchesUpDelaysNobody` | it thaws while the leader's link is 73% full | no change; p99 within twice healthy in every second |
| `TestAFaultOnSomeLinksIsLeftBehind` | 504 runs at a light load: 5 or 100 ms, 10% loss or 2 Mbit/s, either way or both, on some links of one or two machines, alone or beside a slow disk or a frozen replica | recovery in 5 s, and at most two changes. Where no majority sees the fault, each client has one endpoint. Some faults on clients' links are [open bugs](../docs/known-issues.md) |
| `TestReplicasThatAreStillSlowCatchUpOnlyWithWhatIsSpare` | quotas or delay on two at peak, with round trips of 2 ms and links of 1 Gbit/s | recovery in 5 s |
| `TestLateRenewalsAtASlowReplicaSwampNoOther` | quotas on two at peak, between zones, and the other three use nearly all their processors | recovery in 5 s |
| `TestAChangeOfLeaderEverySecond` | `MoveLeader` at full load | p99 within twice healthy |
| `TestHedgesDoNotProlongAChangeOfLeader` | the leader freezes at 180,000 a second | p99 within 25 ms in that second |
| `TestTwoSlowDisksStallNobody` | slow disks on the leader and a follower | no window over three times healthy; both keep their clients |
| `TestClientsEndUpEvenlySpread` | two replicas freeze and return | no replica has 1.4 times its share, then or 35 s later |
| `TestClientsThatPreferTheirZoneLeaveItWhenItIsSlow` | both replicas of one zone freeze, or are 20 ms late | until then 95% of calls stay in their zone; recovery in 1 s |
| `TestStandbysGiveTheSlackBack` | two voters go slow, the leader among them, and later two more | both are swapped within three times the delay; recovery in 1 s |
| `TestNoiseBurstsAndOverloadCauseNoSwap`, `TestSwapsStayWithinTheirBudget` | no fault; every machine slow in turn. The delay is 3 s, or 30 with `-full-length` | no swap; four |
| `TestRandomFaultsAndBursts` | one or two faults and a burst, drawn from the seed | recovery in 5 s |

No command may fail, except past saturation. *Recovery* is the time from a fault's start until p99 is within twice the healthy one, both
over the next second and over the rest of the fault. *Stalled* adds up the 100 ms windows whose p99 is over 25 ms. A change of leader is
*unprovoked* if the old one had no injected fault. *Imbalance* is the busiest replica's calls over the mean of those in use.

### The model

| Package | What it models |
|---|---|
| `sim/cpu` | threads; a CFS quota with a 100 ms period; pauses of one machine or of all; steal; slow cores |
| `sim/nic` | a card's rate and finite queue, shared by peers and clients; TCP's windows, retransmissions and timeouts; faults on single paths |
| `sim` (`hardware.go`, `dial.go`) | what each step, message, command and byte costs, and on which thread; notices and hints |
| `sim/load` | Poisson arrivals, bursts, ramps and leases. Package `routing` itself directs each client |
| `sim/score` | the figures |

One simulated command stands for ten real ones, and one client for ten. Costs are multiplied by that and `replica.Limits` divided by it, so a
constant in bytes or commands that is not in `Limits` sees a tenth of the load. `-scale 1` runs at full size, more slowly.

Not modelled: garbage collection, watches, a disk's limit on operations, the clients' own processors, and threads that
outnumber cores. Most scenarios use only 5,000 keys, so a copy of the state is far quicker than one of 2 GB.
