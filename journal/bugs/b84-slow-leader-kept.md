# B84: rules kept a slow leader, or overlooked a fault, for over 5 s

**Found by** a review of the exceptions that promise 3 had gained. Each was then reproduced in the simulator. Nothing here has run on real replicas.

**How it showed.**

| Case | Before | Now |
|---|---|---|
| Pauses spend the budget, and then one leader, or two in turn, is delayed by 5 ms | p99 of 22 ms in the fifth second, against 2.6 | back by then |
| Two leaders in turn are cut to 500 Mbit/s, and no link has carried more | never recovers, and up to 910 commands fail | 0.4 s |
| 1.2 to 2.2 ms of delay in spells of 100 or 300 ms | 5.6 s, or never | at most 2.8 s |
| The same in spells of 10 or 30 ms | never | [0.4 s](#very-short-spells-found-by-their-height) |
| A mild fault follows the lead through four replicas, and stays on the fifth | up to 16 s | **the same** |
| A weak leader while two others are frozen | never | the same, since that is three slow |

**Cause.** The budget counted changes of any kind against a fault that had nothing to do with them. Two full links were taken for proof that all are narrow, though two may be sick.
And one prompt probe cleared all the evidence of a longer path.

**Fix.** The first two slow leaders in a row stay for at most a second after their verdicts. A follower tests its own link with padding when a leader is kept for a shared limit.
Three brief spells of a longer path draw a verdict. At first that also accused a leader whose link was nearly full, and cost a second change on one seed of `narrow-creep` in six, so a spell must now be one step.
Changing the leader twice would also tell two narrow links from five, but `TestLinksThatAreAllNarrow` allows only one change.

**What is left, and why.**

- *Very short spells,* since mended. They are a few probes long, which any busy leader has too. Halving the limit, to 22 ms, caught spells of 30 ms on eight seeds. It was left out: it only moves the limit,
  and only quiet real machines can show how often it would accuse a healthy one. [A second attempt](#attempts-on-what-is-left) measured that in the simulator.
- *A fault that has followed the leader.* Until it settles it is the same, message for message, as one that always will. `TestLeaderChangesAreBounded` allows that nine changes a minute, so some leader must stay for over 5 s.
- *A weak leader while two are out* is promise 4's case. Every quorum then needs the weak replica, whoever leads: with the same delay or quota on a follower, p99 did not recover either.
  If the two have healed and are only on probation, the leader is replaced, and recovery takes 1.2 s.

**Cost.** A new message between peers, `Padding`. Where all links are narrow, each follower fills its own once, until it reads as full or for 250 ms. Up to two more changes of leader follow each 5 s of health.

**Test.** `sim.TestASpentBudgetKeepsNoMildlySlowLeaderForLong`, and in `scenario` `TestTwoNarrowLinksAreToldFromAllNarrow`, `TestAMildDelayInShortSpellsIsLeftBehind` and `TestAWeakLeaderIsJudgedWhileTwoAreOnProbation`.
Expected to fail: `sim.TestAFaultThatHasFollowedTheLeaderIsLeftBehindOnceItSettles`.

`health.TestASmallDelayIsCaughtInLongSpellsButNotInShortOnes` required that 5 ms of delay for 100 ms in every 300 draw no verdict, which is this bug.
`TestASmallDelayIsCaughtInLongOrFrequentSpells` replaces it. It requires that verdict, and none for the same spells 5 s apart or for spells of 20 ms.

## Attempts on what is left

**Very short spells.** Shorter spells were allowed to count, if they added up to as much time as three of 45 ms. The fault was 2.2 ms on the leader and a follower, for a third of the time.
The healthy cluster had cards of 160 MB/s, which its writes of 1 KB nearly filled, for 6 s.

| Least spell | Spells caught, on one seed | Healthy runs that changed leader, at 28,000 writes a second | At 30,000 |
|---|---|---|---|
| 45 ms and four probes, as it is | not those of 30 ms | 0 of 19 | 0 of 16 |
| 22 ms and four probes | 25 and 30 ms, in 0.4 s; not 10 or 20 | 0 of 19 | 1 of 16 |
| 5 ms and two probes | 10 to 30 ms, in 0.4 s | 3 of 3, one of them twice | not run |

The rule that closes the gap deposes healthy leaders: a few late probes on a busy link look like a step. The one between passes the test, but only moves the limit, and was not free of needless changes.
Neither was kept. This does not show that no rule can do it. One that asks more of the shorter spells, or looks at how full the link is, was not tried.

**A fault that has followed the leader.** No rule can mend this and keep the bound on changes. `sim.TestAFaultThatSettlesIsOneThatFollowsUntilTheLeaderChanges` plays a delay that follows the lead for ever,
and one that settles. Every message and its time are the same until a leader has stayed for 5 s. A change then cures the second, and does nothing for the first.
The fault may settle on any leader, so to meet the 5 s each must go by then, which is at least twelve useless changes a minute, without end.
Letting no leader with a verdict stay for over 4 s did pass the test of this bug. `TestLeaderChangesAreBounded` then counted 20 changes in its minute, where it allows 9.

## Very short spells, found by their height

The attempts above asked how long a spell lasts, and a busy leader has short ones too. But its late replies are each late by another amount, and a longer path makes all late by the same.
So `health/flicker.go` scores a point for a late reply that is within an eighth of the one before, takes one away for any other, and accuses at 24. It needs no spell to last.

- In the simulator, 2.2 ms on two replicas, in spells of 10 or 30 ms, is left behind in 0.4 s. Spells of 3 and 5 ms were caught too. Four of 14 cases were not, in which the delay was 1.2 ms or less, or filled 4% of the time. Their p99 stayed under twice its healthy value.
- Eight healthy runs with nearly full cards changed no leader, and the other scenarios pass.
- Five healthy real replicas on a quiet machine had five loads for 12 s each, three times. The highest score was 2. So it was in four runs of 90 s on an overloaded machine, two of them with round trips of 2 ms and one with quotas. The fault itself was not staged on real replicas.

`scenario.TestAMildDelayInVeryShortSpellsIsLeftBehind` failed without it. `health.TestOnlyRepliesThatAreLateByOneSmallStepFlicker` has the cases that must draw nothing.
