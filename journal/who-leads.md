# Deciding who leads

**A follower wants another leader when this one has been silent for longer than the machines' own pauses explain, or has a verdict that rests on
evidence which load cannot produce. One budget bounds the changes.** This replaces the rules that excused a leader under load. In the simulator a
fault at peak is got over within 300 ms with no failed command, where [the old policy](simulated-load.md) took up to 5.4 s, or kept the leader and
failed 17,860 commands. [docs/internals/slowness.md](../docs/internals/slowness.md) has the design. On real replicas `peak` now fails no command, and mostly recovers within 0.4 s.
**It is not finished:** a busy host is no better than before and may be worse, and a few faults miss the 5 s when the host takes many cores. See [the latest runs](#the-latest-runs) and [what is still wrong](#what-is-still-wrong).

## The problem

The old detector measured lateness, and the busiest replica is always the latest. So it had grown exceptions: for surges, for followers that were
catching up, for the time after a change. Each was right in the run that prompted it. Together they excused a really slow leader for as long as a
burst lasted, and still deposed healthy ones on noisy machines. One verdict also moved the clients and the leader at once, so a false one was expensive.

## Options

| Option | Result |
|---|---|
| Lateness, with exceptions for load (`9e4ca84`) | The figures above; 6 changes of leader as load creeps to twice saturation. |
| Evidence that load cannot produce, and a fixed 30 ms limit on silence (`6281042`, removed in `d656670`) | Simple, but 30 ms is already over the scheduler's 25. |
| **The same, with a limit of 5 ms plus 2.5 times the noise** | Chosen. It replaces a frozen leader after about 10 ms on quiet machines, and waits longer on noisy ones. |

The last two ran on three seeds of each scenario ([raw](data/who-leads-scenarios.txt)). A run *stalls* in each 100 ms whose p99 is over 25 ms.

| | Fixed 30 ms | Follows the noise |
|---|---|---|
| The leader freezes: stalled, ms | 200, 200, 200 | 100, 0, 0 |
| It is left a small CPU quota | 100, 100, 100 | 100, 0, 100 |
| The same in a burst | 100, 100, 100 | 0, 0, 100 |
| A busy host: changes of leader without a fault | 0, 0, 0 | 0, 0, 0 |
| Noisy virtual machines: the same | 4, 2, 3 | 3, 3, 5 |

The fixed limit did slightly better on the virtual machines, and neither did well. The changes there came from verdicts, not from silence: one long
pause drew a verdict, which deposed a leader that the limit on silence had spared. Now a verdict must stand for 16 times the noise, and the
counts are 0, 1, 1 (`723b2bf`). An early form of that rule is also in `6281042`, by mistake.

## Each rule, and what fails without it

Each rule was taken out in turn. Tests are in `internal/harness/sim`, and scenarios in `internal/harness/sim/scenario`.

| Rule | Without it |
|---|---|
| Silence alone starts a change | `TestAFrozenLeaderIsReplacedBeforeAnyVerdict`: 33 ms |
| A follower's own pause is netted out of the silence | The same test: 34 ms |
| The successor waits a round trip for a follower that could rival it | The same test: 65 ms |
| Limits widen with the noise | `busy-host`: 4 changes without a fault |
| The budget | `TestLeaderChangesAreBounded`: 54 changes, against 9 |
| A change that helped is refunded | `TestAFaultThatMovesIsAnsweredAtOnceEveryTime`: 2.5 s |
| The budget protects no grossly slow leader | `TestASpentBudgetProtectsNoGrosslySlowLeader`: 4.2 s |
| A quota that the others share earns one period | `creep-quotas`: 4 changes |
| The successor's disk is prompt at that moment | `TestAnElectionDoesNotWaitForADiskThatHasJustGoneSlow`: 66 ms |
| A follower with a slow disk waits longer | `TestWithTwoSlowDisksALeaderMayPauseBriefly` |
| A leader whose only fault is its disk hands over | `TestALeaderWithASlowDiskHandsOverUnforced` |
| A follower joins a change that a quorum has agreed on | `TestAPauseAtTheLimitLeavesNobodyWithoutALeader` |
| Time to apply a command is evidence | `TestAProcessorThatSimplyRunsSlowlyIsFound` |

Nothing failed without an allowance for a long step of the loop, or an exemption from the rule on lag, so both were deleted.

There are not many fewer constants. `go run scripts/tuning-constants.go` counted 251 before, and at `81fd100` counts 232 in the same five packages,
or 304 with the new ones. With the rules for links, noisy machines and hedges it counts 245 and 324, and with [marks of congestion](congestion.md) 248 and 331. What has gone is the exceptions.

## On real replicas

These are single exploratory runs of the referee at `cbe6010`, before the last three fixes. Every answer was right, and no command failed.

| Workload | Recoveries, ms | Stalled, ms, apart from the host's pauses |
|---|---|--:|
| `slow-leader` | 0, 50, 50 | 500 |
| `scheduler` | 50, 0, 50 | 400 |
| `peak`, in which 192,000 to 481,000 commands used to fail | 750, 3,850, 200 | 23,500 |
| `busy-host` | | 18,600, against 7,400 before |
| `two-slow` | never, 1,900, 10,350 | 1,900 |

During `peak` the machine's cores waited 432 s for the host's, so its stalls say little. `two-slow` was a real regression. Two causes are under the wrong guesses, but they were not all.

After those fixes, `9e4ca84` and `046fcae` ran once each, in turn ([raw](data/who-leads-referee.txt)). Times are in ms, and each cell is before, then after.

| Workload | Healthy p99 | Whole p99 | Recoveries | Failed commands | Wait for the host's cores, s |
|---|---|---|---|---|---|
| `peak` | 9.3; 6.8 | no figure; 75 | 5,600, 8,700, 9,050; 8,950, 8,200, 5,300 | 193,609; **0** | 108; 12 |
| `slow-leader` | 8.3; 8.0 | 8.7; 8.4 | 0, 100, 50; 0, 50, 100 | 0; 0 | 2; 9 |
| `busy-host` | 25; 30 | 29; **40** | 50, 150, 150; 200, 150, 0 | 0; 0 | 111; 123 |
| `two-slow` | 26; 8.8 | 20; **34** | 0, 150, 100; **never, 10,550, 5,200** | 0; 0 | 505; 176 |

The new code has single seconds with a p99 of 60 to 130 ms, long after a fault began and once with none. The old code had none in `two-slow` on a noisier host,
so they are not the host's. They were also why `peak` missed 5 s. [late-seconds.md](late-seconds.md) has their cause and cure.

### The latest runs

Every run was clean, and none was repeated ([raw](data/who-leads-referee-3.txt), with each second's p99 and stolen time). The first four rows are of `a096621`, on a virtual machine that ran nothing else.
The rest are of `157fde6`, on one where a compiler ran now and then at idle priority. They did not alternate with the old code. Recoveries and stalls leave out the windows in which the host stopped the machine.

| Workload | Slowest recovery in each run, ms | Stalled, ms | Stolen, core-seconds |
|---|---|---|---|
| `slow-leader` | 0, 50, **7,600** | 3,300, 300, 500 | 225, 82, 184 |
| `slow-follower` | 0, 0, 0 | 0, 0, 0 | 9, 6, 8 |
| `two-slow` | 100, 200, 150 | 400, 300, 400 | 234, 89, 136 |
| `scheduler` | 50, 50, 100 | 100, 300, 400 | 2, 6, 23 |
| `peak` | 100, **4,650**, 400 | 400, 500, 400 | 29, 29, 95 |
| `busy-host`, with three changes of leader each, all at faults | 50, 100, 100 | 10,800, 10,200, 14,100 | 97, 101, 107 |
| `laggard`; `rebuild` | 0; 50 | 100; 400 | 79; 34 |
| `random-1` to `random-20` | 15 within 1,000; 1,100, 4,250, 5,000, **7,450**, **never** | median 350; four over 500, the worst 1,300 | 51 to 214 |
| `random-7301` to `random-7310`, never run before | 8 within 200; 1,400, **never** | median 400; four over 500, the worst 900 | 30 to 181 |

**The four misses of the 5 s each came while the host took up to 7, 8, 9 and 11 of the 32 cores, having taken at most 2 while the healthy p99 was measured.** Over all seconds of the random workloads, the median p99 is
5 ms with no core stolen, 8 with three or four, and 13 with five or more. So such a host doubles p99 by itself. None of the four stalled for over 400 ms in that fault.

**The 4,650 in `peak` is one second with a p99 of 98 ms,** four seconds after the leader had been replaced. No time was stolen, and no replica logged anything. It fell 36 to 37 s after an even minute.
A sleeping thread that was started after that run woke late only at 37 to 39 s after even minutes, which is [this machine's beat](two-minute-stall.md). That is strong evidence, but it was not taken during the run. In the same run the start of the burst deposed a healthy leader, which had paused for 7 ms.

A forced change of leader every second gave 1.1 times the healthy p99. [congestion.md](congestion.md#the-runs-for-the-record) has the runs of creeping load.

### The runs before them

These are at `dc8698b`, on a machine that ran nothing else ([raw](data/who-leads-referee-2.txt), with the earlier and worse runs). All were clean. They did not alternate with the old code, whose figures are above.

| Workload | Wait for the host's cores, s | Healthy p99, ms | Recoveries, ms | Stalled, ms |
|---|--:|--:|---|--:|
| `peak` | 74 | 10.5 | **2,600**, 0, 400 | 1,400 |
| `peak` | 5 | 5.6 | 100, 0, 200 | 300 |
| `peak` | 10 | 6.1 | 50, 50, 200 | 300 |
| `two-slow` | 14 | 7.0 | 0, 50, 150 | 800 |
| `slow-leader` | 2 | 7.4 | 0, 50, 100 | 100 |
| `slow-follower` | 5 | 7.6 | 0, 0, 0 | 0 |

In the lab, a forced change of leader every second at 60,000 a second gave 1.6 times the healthy p99. Four batches of 100,000 new simulator seeds passed at `872c2b8`, and seeds 26,000,000 to 26,099,999 of all four kinds at `a096621`.

## Wrong guesses

- **That a change of leader always costs 5 ms.** With two slow disks, an election needs one of their votes, and takes a 300 ms sync. A brief pause of a
  healthy leader became a long outage. Only a real run showed it; the simulator now does.
- **That a detour is harmless.** A replica that was lossy or starved looked like a [bad link](bad-links.md) to each peer, which then sent its traffic
  through the healthy ones. Taking no detour to a replica that a quorum finds slow cut a short local run's recovery from 7,150 to 250 ms (`046fcae`).
- **That the leader's long steps needed an allowance.** No scenario did.
- **That a better limit on silence would quieten noisy machines.** It was the verdicts.

## What is still wrong

- **Creeping overload keeps 87 to 91% of the peak goodput** with one core each, against a required 90, and less with equal quotas. See [congestion.md](congestion.md#the-runs-for-the-record).
- **`busy-host` stalls for 13,600 ms, against 7,400 with the old code** in a run of its own. Its leader stays until there is a fault. [Later runs](busy-host.md) gave 8,700 to 14,400, against 7,800 and 9,000 on a quieter host.
- **On a noisy host the 5 s is still missed now and then.** See the latest runs.
- A leader whose link narrows takes about 60 ms to find, so the scheduler still notices for a window or two. One that loses packets [now goes sooner](random-workloads.md).
- Once, as two slow disks healed, the followers found a healthy leader silent and replaced it. We do not know why.
- A very mild delay was no longer left behind, which broke promise 3, and nothing measured a link's capacity. Both are [since put right](links.md).
- `TestNoisyVMs` was skipped, and [now runs](noisy-machines.md). With faults on those machines there were 0, 4 and 1 needless changes, and one recovery took the whole 5 s.
- Noise is learnt from pauses already seen, so its onset can draw one false verdict. In one short local run of `busy-host` p99 was 24.6 ms against 21.0 at `969a077`,
  and watches' p99 was 71 ms against 32.
- On separate machines one set of three [missed the 5 s](noisy-machines.md).
- [The sweep](sweep.md) is somewhat worse than before on busy hosts.
- `laggard` and `rebuild` have been run only once each. They stalled for 100 and 400 ms, where [an older commit](baseline.md#every-workload-three-times-on-the-final-code) had 0 and 200.

## The exact rules

[The manual](../docs/internals/slowness.md) has the outline. These are the rules in full, at cluster version 4.

### What counts as slow

Every replica reports to every other, each 5 ms under load, and each 50 ms when idle or while most links are congested. A replica accuses another that does much worse than
a quorum does, and a majority's accusations make a *verdict*. At most a minority can have one. It outlasts the fault by a probation of 1.5 s, which doubles with each relapse.
An accusation counts for 300 ms. One that comes with a verdict counts for 3 s at the accused, whose own fault may keep newer reports away.
Two voters or more also judge the learners, which count towards neither the majority nor the minority.

The leader is always the busiest replica, so the evidence is of kinds that load does not produce (package `health`).

| Evidence | Why load does not produce it | Accused when |
|---|---|---|
| Silence: no message of any kind | A backlog delays messages, but they keep coming. | overdue by 25 ms, or by 4 ms for over 1% of the time |
| Standing delay: every probe is late | A burst drains, and one prompt answer clears the evidence. | 2 ms beyond twice a quorum's, for 60 to 350 ms |
| A longer path: every probe is later than that link's best | Load and pauses lengthen the slowest replies, not the quickest. | by the p99 of a quorum's round trips plus half a sync, for 350 ms; or on two replicas at once, by a quarter of that and a quorum's average. Three spells of 45 ms will do, if they come close together and each is one step, not a queue that wanders |
| A longer path in very short spells: late probes are all late by the same step | Pauses and queues make each late by another amount. | 24 more of them are like the one before than are not, and over four a second |
| A narrow link: work waits for it, at a low rate | The kernel shows both, and load does not lower the rate. | under two thirds of what some link has carried, for 30 ms |
| A link that is only just wide enough: replies are often late | Data waits for it, and not for another that carries as much. | twice a quorum's slowest, for over 15% of the time |
| Packets lost | The kernel counts them for each link. | 0.1% beyond twice a quorum's share |
| Time to sync | Every replica writes the same log. | 150 ms once, or 3 ms beyond twice a quorum's for a fifth of the time |
| Time to apply a command | Every replica applies the same ones. It finds a slow processor that the kernel cannot see. | three times a quorum's, with slower replies |
| A state loop that stands still | A busy one takes new work after each step, and steps are bounded. | 60 ms once, or 25 ms for over 2% of the time |
| Lag in applying | Every replica applies the same entries. | 60 ms once, or 6 ms for over 2% of the time |

These are the limits on quiet machines. They widen with the *noise*: the longest pause that most replicas have made in the last 4 to 8 s.
A silence of over 25 ms, and twice the noise, is enough if it follows another within 3 s.
Between machines that are not in one rack there is also a *leeway*, of 32 times what a round trip takes beyond 0.4 ms, and at most 30 ms. It widens the limit on lag, and those on the leader below.
For the leader it is at most eight times the jitter (the p99 of round trips, less the least), or two round trips if that is more.
A sync is not charged for time that its replica spent waiting for a processor, nor for the time that its bytes need on a disk whose [rate is known](../docs/capacity.md#speed).
An observer never counts its own pauses against another.

One thing that load does produce is throttling by a CPU quota. Each replica reports its quota and its use. If it is near a quota that the others
share, another would do no better, and it is allowed one period of the quota, 100 ms. So is one that has under half a core to spare, if the others have no more cores. A replica's own word can earn it no more than that.

Load also fills links. Each replica reports what [its link](../docs/capacity.md#the-link) sends when full, and how long its own traffic makes probes wait. That wait, up to 100 ms, counts as load, unless
some link has carried half as much again. Once a quorum's links are as narrow, only what another carries now counts. A leader whose link is narrow in that sense goes at once.
While a leader's link has a queue, the followers take turns at testing theirs with padding, which stops as soon as it waits.

A queue outside the machine shows only in what the connections to peers deliver (package `uplink`), and draws a verdict. A leader whose link is full keeps its place if another's was full at about
that rate, and none has ever carried a quarter more. Its verdict stands, and moves clients off that link. But both may be sick. So a follower whose link has never been full
then tests it, by sending the others padding for up to 350 ms at one and a half times that rate. If it carries a quarter more, the leader goes. Links may mend, so while the leader is accused the followers go on testing, one each half second, unless its link is under 64 Mbit/s.
That excuses neither gross loss nor a small quota.

Rates mislead if all the links have narrowed, or the load comes in bursts. So once three leaders in a row (two, among three replicas) have been accused while their links were full, the last stays for 16 s.
It goes sooner if it is far later or lossier than the others were, or if another link now carries twice as much. The followers take turns at testing that.

### Who leads

Each follower decides for itself (package `failover`), and a majority must agree. It wants a change when:

- the leader is overdue by 5 ms plus the leeway plus 2.5 times the noise, which is 10 ms of silence on quiet machines. Leeway never takes that past 75 ms.
  Machines that pause briefly also pause for 15 ms now and then, so it is at least 16 ms for a minute after any other has paused for 3 to 10; or
- a majority still accuses it when its verdict has stood for 16 times the noise and 64 times the leeway, so that one long pause is not enough.
  A link that loses what it sends waits only for the leeway. There is no wait if packets are lost on their way to the leader, or it has used up a smaller quota or a narrower link than its peers'. A leader whose replies take 150 ms, or that has a second verdict within 3 s, need only have led for that long.

One large write can fill a modest link for seconds. It then goes in parts, paced to keep the link's queue short, which heartbeats, probes and reads can pass.
A connection that has once carried long messages at 8 MB/s, or others at 1 MB/s, sends them whole. Either way their bytes count as signs of life as they arrive. While a write of 64 KiB or more is crossing, a verdict on the
leader's link must have stood for 3 s, or 1.5 s against a second leader that is slow from the start, unless some link has been seen to do four times better.
A third stays for 15 s. If its link is full at under 32 Mbit/s, followers test theirs meanwhile, as above. Once a quorum's have been full at under twice
that rate, and none has ever carried as much, it stays until the write has crossed, and may be overdue by 150 ms.

A follower whose own disk is slow waits longer, since an election that needs its vote would too.
The successor is the follower with the best log that has no verdict, and whose disk is prompt at that moment. Among equals, it is the one that has just lost packets on the fewest links. One whose link proved narrow, or whose CPU quota is smaller than its peers', is passed over if the rest are a quorum. The old leader
[takes no part](../docs/internals/architecture.md#one-change-of-leader), unless its only fault is its disk. That delays nobody, so it hands over by itself.

**One budget** stops a chain of changes. Each doubles the silence that is allowed, and keeps a leader with a verdict in place for longer: 0.25, 1, 4 and
then 16 s. One change is forgotten every 15 s. But two leaders in a row may both be sick, so each of the first two stays only for a second after its verdict.
A leader that has no verdict for 5 s ends the row. So does one whose replies take 150 ms, if the last one's were under that and four times as quick; or the reverse, for 5 s.
Under large writes, so does one that began well. The budget never protects a leader that is grossly slow: overdue by 150 ms, losing 5% of the packets sent to it,
taking 150 ms to sync beyond four times a quorum's time, or carrying under half the commands that a leader lately has.
After one change, a leader that is sending a large write may be overdue by two and a half times its peers' own pauses, up to 1 s.

Each change is logged with its evidence, as `replacing the leader`. A second later the new leader logs `reviewed the change of leader`, with one of:

| Outcome | Meaning | Budget |
|---|---|---|
| `helped` | The old leader is still slow, and the new one is not. | refunded |
| `unproven` | Both look well: the trouble had passed, or shows only under a leader's load. | spent |
| `no better` | The new leader is slow too. | spent |

A replica that is still slow catches up only with what its donor's link has spare. One that is merely behind always outruns the writes.
