# Standbys take the votes of slow voters

**A standby is promoted, and then the slow voter is demoted, with the intent in the roster.** Former voters keep running, which the
rules for elections had not allowed for. The model showed four ways in which that loses a write, and each now has a rule.

## The problem

With two of five replicas slow there is no slack, and it never came back by itself. A healthy learner stood unused beside two starved
voters for 80 s, although `member replace` onto it took 0.6 s. Nothing could demote a voter, and changes of voters are where this project has lost writes.

## The order of the steps

These were reasoned about, and the first was also put in the model.

| Option | Why not |
|---|---|
| Demote, then promote | Five voters become four, which tolerate one fault. `BUG_DEMOTE_FIRST` shows it. |
| Both in one joint change | Every quorum that we count ourselves would need a second case ([membership.md](membership.md)). |
| Remove the slow voter | Its machine often recovers, and would need an operator to return. Its ID could not be used again. |
| Promote, then demote | Chosen. Its cost is the time with six voters: if two are dead and the standby dies just then, the cluster stops, where five would have gone on. In the simulator that is one or two steps of 20 ms. |

The intent is a change of its own, before the promotion. It has the leader feed the standby itself, and the standby must acknowledge it,
since its reports may be from before it lost its disk. The stage of a swap is read from the roster, so a new leader needs nothing else.

## What the model found

The guarantees said that an earlier set of voters can elect a leader if all of them run, none has heard of the change, and half have lost their
disks. Their advice was to switch former voters off. A standby is a former voter that is left on, and wiping it is the obvious way to mend it.
So `model/swaps.pml` lets any number of standbys lose their disks, beside a minority of the voters. With the rules as they were, it loses writes:

| Story, with voters A, B, C and standbys D, E | Rule |
|---|---|
| A dies and is swapped, then B. B is wiped, C gets an old disk, and A returns as it was. D and E are cut off. | An election that takes every voter waits while half as many standbys as voters are absent. |
| A is swapped for D, and loses its disk, as does B. C has the promotion, but not the news that it was committed. | It waits for a standby whose promotion is in the log. That rule existed, but only for an even number of voters. |
| A is swapped while C is silent. A and B lose their disks, and C has heard of nothing. | A demotion needs more than a quorum: at most f-1 of the voters that stay may lack the promotion. |
| Among five, one voter is silent through two swaps, and two that stayed get old disks. | At most f-j may have missed the last j swaps. The roster counts them, and such a voter is swapped first. |

The last two cost nothing in the cases that matter. Two dead of five are swapped in turn. They refuse only a swap that would leave no slack anyway.
The first costs a cluster of three an operator, if both its standbys are gone after a power cut. A cluster of five with two never waits for them.

Two simpler answers were dropped. **Waiting for every standby** would make each power cut wait for the very machines that were swapped out because they died.
**Counting standbys' disks in the minority** needs no rule at all, but then wiping a former voter uses up the tolerance, and nobody would know.

**The 32 marks.** A swap takes two. So a voter that died, and came back 16 swaps later, was refused as "too far apart" until someone emptied it, and that
can be four hours. A lineage now also has a digest of the voters and standbys together, which no swap changes. Forgotten marks agree if that does.
Leaving swaps unmarked would have done too, but would have stopped forks beyond the promise from being told apart in the last 32 changes.

**What no rule mends.** A disk from before the standbys were added knows nothing of them, and founders that are all emptied at once know nothing at all. Both are the old limits.

| Bounds | States | In CI |
|---|--:|---|
| 3 voters, 2 standbys, 2 swaps | 144,538 | yes |
| 3 and 2, 3 swaps | 1,555,028 | with `-deep` |
| 3 and 3, 3 swaps, disks lost only at the election | 7,164,380 | without writes |
| 5 and 1, 1 swap | 65,208 | yes |
| 5 and 2, 2 swaps, disks lost only at the election | 6,140,102 | without writes |

Five voters with three swaps were not searched. There the rule rests on the count in `members.enoughHaveHeard`, and on the case of three.
The model has no terms: it takes from `rejoin.pml` that a deposed leader commits nothing. It has no changes by an operator, which the seeds do.

**A wrong guess.** Promoting a standby whose disk is lost was planted as a way to lose a write, and lost none. It only makes a set that tolerates fewer faults, which is now a property of its own.
A first version checked the elections after every step, and lost disks one by one. Five voters with two swaps did not end in 200 s.

## An empty replica after a power cut

In the model it is one more lost disk. So it is safe exactly when the empty replicas and the old disks together are a minority, and one more loses a write.
`status` offers it only while the missing and the emptied are a minority and nothing shows a loss, and says how many old disks it would take.

## When to swap

Every replica times the majority's verdicts, so a change of leader does not start the 30 s again. Time counts only within 3 s of an accusation, since a
probation can last 24 s and would turn a pause every 20 s into a lasting fault. A slow leader hands over *before* anything is logged: if leading was what made it slow, no swap follows.

No time counts, except a silence, while most healthy voters say that they are overloaded. Without that rule, `TestNoiseBurstsAndOverloadCauseNoSwap` swaps two voters when every link is full
("replies take 2.7 s against 1.2 s on its peers"). Its cost is that two slow voters keep their votes for as long as the other three are overloaded. An operator can still swap them.

**That rule was later deleted.** It bred [B2172](bugs/b2172-overload-hides-a-held-swap.md) and [B2173](bugs/b2173-brief-overloads-put-swaps-off.md), and slow voters can cause the very overload that spared them. The detector has since learnt to excuse a full link.
Without the rule, the same test saw no swap in 16 runs, eight seeds on each kind of machine. Its runs of 20 minutes were not repeated. The risk is up to four needless swaps an hour. An overload still holds back the lead's return to its zone.

The budget goes by the logged clock, so it is the same for every leader, and an outage earns nothing. So do the 10 s after which a swap is abandoned.
Each leader at first timed those itself, so a swap could last for as long as leaders kept changing. That was found by reading. It was also blamed, wrongly, for the seeds
abandoning almost no swap: their faults are so dense that the cluster has no leader for much of the time. Some seeds now begin with a swap that is about to be abandoned.

## What was measured

| Run | Result |
|---|---|
| `TestSeedsWithSwaps`, 400 seeds | No violation in about 800 swaps, of which about 350 steps were taken by another leader than the one before. |
| Its four planted bugs | Caught by seeds 1, 3, 5 and 13. The one that lets former voters elect was at first not caught: the seeds never gave every founder an old disk. |
| `TestStandbysGiveTheSlackBack`: 60,000 commands a second, round trips of 2.3 ms, a delay of 3 s | Both swapped, no failed command, and recovery within 100 ms from each of the four faults. p99 was 9.6 ms when healthy, and 10 to 11 over the whole run. |
| `TestNoiseBurstsAndOverloadCauseNoSwap -full-length`: three runs of 20 minutes, overloaded for three eighths of the time | No swap. |
| `lab run standbys --keys 300000 --rate 15000 --clients 1000`, on 16 cores of a machine with a load average of 90 | Swapped after 30.2 and 30.8 s, with no failed command or violation. p99 around the swaps was 1.4 and 1.5 times the healthy 37 ms. The second pair of faults took 1.35 s to recover from, **which misses the limit of 1 s.** |

That lab run is too noisy to judge latency by.

## At full size

**It still misses.** Three causes were fixed, one is open, and one is not known. The first four runs come first, and then [what was found](#the-causes).

`lab run standbys --cores-per-replica 3` ran three times on an otherwise idle machine of 32 cores. That is 60,000 commands a second on 2 GB. The generator used 9 of its 11 cores.

| Run | Waits for the host's processors | Swaps | Failed commands | Healthy p99 | Recovery from the first pair of faults; the second |
|---|--:|---|--:|--:|---|
| 1 | 54 s | none | 614,913 | 3,242 ms | not to be judged; 21.6 s |
| 2 | 3 s | none | 0 | 21 ms | 49 s; never, with p99 at 350 ms |
| 3 | 8 s | after 36 and 45 s | 326,492 | 28 ms | 46 s; 22 s |

No answer was wrong, though the check of linearizability gave up on ten keys in each run, and no lease was lost. Recovery counts until the last spike: in runs 2 and 3, p99 was back at about 20 ms within one and three seconds of the first faults.

**The cause was not known,** since the logs were not kept. In every run p99 was over 2 s soon after the load began, before any fault.
One guess is that the standbys were still catching up on the 2 GB that had just been stored, and so were not ready. Another is that the voters said that they were overloaded.
`status` would tell these apart, since it says why a slow voter keeps its vote. The lab should record that.

**A fourth run, at `3a88f80e` on another idle machine, kept its logs.** It had no spike before the faults, so neither guess was tested. No command failed, the healthy p99 was 12.6 ms, and the swaps came 30 and 40 s into the faults.
p99 was back within twice that in the second after each pair of faults, apart from three later seconds of 26 to 58 ms in the second pair and one in the first. **But each swap raised p99 to about 400 ms for one or two seconds,** so the scenario still misses.

In the first swap, the three steps took 117 ms at the leader, and the followers that we read applied the last one 45 ms after it. Calls that began in the next 100 ms took about 500 ms, of which 440 to 560 were in the `client` stage and under 100 in the replicas.
So a short pause seems to be multiplied in the clients, by their windows, their hedges or their dials. That stage does not tell those apart.

### The causes

The simulator showed nothing at a swap: with the lab's faults, p99 was 10 to 12 ms in every 100 ms around both. So the cause had to be in what it leaves out, which is the server's notices and the lab itself.
Reading found that a change of the roster drops no client's connection, resets no session, window or verdict, and forces only one record of the log, which the loop does not wait for.

| Bug | What it was |
|---|---|
| [B2170](bugs/b2170-delay-lines-in-the-generator.md) | The lab carried the replicas' packets in the process that runs the clients. So busy clients delayed the log, which probably explains the followers' 45 ms. |
| [B2171](bugs/b2171-swap-told-to-all-at-once.md) | A swap sent a notice to every connection at once, twice, and so made every client busy. |
| [B2172](bugs/b2172-overload-hides-a-held-swap.md) | `status` did not say that an overload held the swap back. |
| [B2173](bugs/b2173-brief-overloads-put-swaps-off.md) | Each brief stall counted as an overload, and set the slow voter's time back. It was fixed after all the runs below. |

Short copies have the same load, with the first two faults at 8 s, a delay of 8 s, and an end at 24 s. Each row is one run, and p99 is by the second, in ms. The lab's other change, the wait for the standbys, came with B2170's fix, and took at most 2 s.

| Fixed | Cores that the host took | p99 in the first five seconds | In seconds 6 to 8 | Swaps | p99 in their second | Failed |
|---|--:|---|---|---|--:|--:|
| B2171 | 0.07 | 781 to 2,856 | 19 to 31 | none | | 0 |
| B2170 | 0.3 | 31 to 35 | 27 to 35 | both | 116 | 0 |
| Both | 0.09 | 29 to 140 | 30 to 34 | both | 31 | 0 |
| Both, with the lines at real-time priority | 0.14 | 104 to 186 | 107 to 135 | both | 103 | 0 |
| Neither, void | 6.3 | 967 to never | never | none | | over a million |
| B2171, void | 7.2 | 426 to never | never | none | | over a million |
| B2170, void | 6.8 | 80 to 516 | 64 to 124 | both | 140 | 25 |

So B2170 was the spike at the start of the load, and B2171 the rest of the spike at a swap. The guess that the standbys were still catching up was wrong, as far as these runs show.

**Moving the lines has a cost.** They use 0.4 core each, now on the replica's three, and the healthy p99 is 32 to 42 ms where it was 13 to 28. That also loosens the scenario's limits, which are multiples of it.
We guessed that the lines waited behind the replicas' threads, but real-time priority made it three times worse. Lines on the generator's cores, in processes of their own, have not been tried. Nor has a kernel with netem.

[The manual](../docs/standbys.md#at-full-load) has three whole runs with the three fixes. Its second row also had the later changes to the heap and the checkpoints. A fourth was void: the host took 4.4 cores, 482,215 commands failed, and there was no swap.
The check of linearizability gave up on ten keys in each run that failed commands, and on none in the other.

- **The best run** met every limit but the last recovery. With four of seven replicas slow, p99 was 24 to 163 ms by the second, against a limit of 64.
- **In the other two,** while only the first pair was slow, p99 rose by about 0.6 s each second until calls timed out, and then fell back at once. Those calls spent nearly all their time in the `client` stage, and mostly under 150 ms in the replicas, of which none averaged over 1.8 cores.
  That looks like the clients' windows holding a backlog while answers are marked as congested. **Why they were marked is not known,** and it has no test. It may be the replicas' cores, which the lines now share.
  The swaps then came too late or not at all, so the second pair of faults met a cluster with no slack.

Next, record each replica's marks and processor waits by the second, give the lines cores of their own, and run it with B2173's fix.

## Details beyond the manual

- A follower feeds a standby each entry once that is committed, so no write waits for it, and its own clients wait one hop longer. It moves to another follower when that is 10 ms ahead of its feeder, and to the leader only if no follower can feed it.
