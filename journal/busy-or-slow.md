# Three places where busy and slow were confused (B511, B512, B514)

## B512: a busy state loop cost a leader its place

**Problem.** At 180,000 writes a second [leaders changed with no fault](staged-core-measured.md), and only once the state loop had a goroutine. The logs of those runs were not kept.

**Cause, in the simulator.** The answer to a probe waited for the state loop whenever that was 1 ms late. Replies are judged by rules made for a network, with margins of 1 to 2 ms.
A leader whose state loop took one step of 10 or 20 ms after another was convicted of a slow network, and replaced.

**Fix.** Probes are answered at once, and their queue is deleted. Reports carry the state loop's delay, which is one step however long the backlog is. Its own rule has a margin of 25 ms.
A stuck leader is still replaced, after 72 ms where it was 80. `sim.TestABusyStateLoopIsNotSlow` has both lengths of step.

**What is not shown.** The first script, with 330 commands a second, drew no verdict. Nor did steps of 5, 8 or 16 ms with 2,000, since a probe that comes just after a step clears the evidence.
So this is one cause, and may not be the real runs' only one. Another suspect is `heap.spareProcessors`, which was chosen when there was one busy goroutine fewer. It was not measured, and is unchanged.

**On real replicas,** one run each on a 32-core machine, at 180,000 a second for 43 s and then twice that for 7 s. `861b0a1` was overloaded throughout, with up to two cores stolen, and changed leader five times:
once for a silence of 35 ms, three times for syncs of 38 to 208 ms, and once as unfit. **None was for late replies,** so B512 was not that run's cause. Of the three for syncs, B514 would have spared none.
`60869f1a`, with nothing stolen, had no verdict and no change, and kept up until the load doubled. It also checkpoints far less, which may be why.

Its p99 was 183 ms, though. In the later seconds the replicas applied 193,000 to 203,000 commands of 180,000 offered. Those are probably hedged copies, which the leader does not drop from a batch that has been spread.

**[B433](bugs/b433-clock-behind-state-loop.md)'s hold was reviewed, and kept.** It needs a single step of over 100 ms, which a backlog does not produce. A leader that stalls for so long is normally replaced first.

## B511: slow replicas counted as saturation

A replica with 5% of a core uses all of it at any load. Two such and one busy replica made a saturated quorum, which lets doors refuse commands and holds back expiry. A starved leader also made every door mark its answers as congested sooner.
Now a replica counts only if its quota is no smaller than a quorum's, and its cost for a command is not three times theirs. Excluding every replica with a verdict was rejected, since replicas that are all starved convict each other by turns.
`health.TestSlowReplicasAreNoEvidenceOfSaturation` fails without the fix. The fleet of 100,000 that was refused in this way has not been run with this fix alone.

## B514: the slowest of five busy disks was grossly slow

In an overloaded run a leader handed over with "fsync takes 202 ms against 54". Any verdict on a sync of 150 ms was gross, and so beyond the budget for changes, whatever the others took.
It must now exceed four times theirs by that much. The test is `health.TestTheSlowestOfManyBusyDisksIsNotGrosslySlow`.

## Verdicts for lag in an overload

In that same run every follower was found *behind* again and again, while the host took up to 11 of 32 cores. This was left as it is.
In the scenarios, 400,000 writes a second drew no verdict on even machines, with or without steal. Followers 1.5 and 1.7 times slower drew one each, which stood.
Excusing such a follower would keep clients on it until it fell out of the leader's window.

## Overload

No change was made. These are commands a second: answered in the scenario, and applied, repeats included, with the referee.

| Where | Best | At about twice that |
|---|---|---|
| Scenario, even machines, offered 400,000 | 254,500 | 243,000 or more in each second |
| Referee at `861b0a1`, offered 360,000; only seconds with at most 3 cores stolen | 179,000 | 128,000 in the first, with 3 stolen; then 138,000 to 175,000 |
| The same with B510 and B511 | 209,000 | 183,000 or more |
| `60869f1a`, on a quiet machine | 203,000 | 179,000 to 191,000, or 92% on average |
| Three replicas of one core on a busy host: µs for each command on the busiest, near its limit and far beyond | 27 to 29 | 16 to 24, after a first 2 s at 68 |

So a command gets cheaper in an overload. The referee's clients used 10 to 12 of their 12 cores, and drop what they have no room for, so its runs do not settle the 90%.
