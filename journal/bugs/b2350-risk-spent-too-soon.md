# B2350 and B1250: `accept-risk` reported a leader, and the cluster stayed stopped

**Found by** an independent test of swaps, on real processes. B1250 was [known](b1118-stopped-after-a-risk.md), and is of the same kind.

**How it showed.** One of three voters was dead, and the power failed just as a standby was given its vote. `accept-risk` printed "n0 now leads" and exited with 0, but no write was taken until it was run again.

**Cause.** The election was held among the voters from before the promotion. The winner's first commit included the promotion, so it needed three of four, and the standby was no elector. The leader stepped down.
The operator's word had been spent at the win, and the command had returned at the first sight of a leader. In B1250 the leader fell because a voter was silent.

**Fix.** The word is spent only once a quorum of the present voters is confirmed under one leader, or after its 30 s. So a second election follows by itself, with the standby in it.

We had feared that the word's holder could miss that moment, and then use the word for a later fault. So once it has seen a leader, the word holds only while the same processes of the voters are present. A running process's disk has not gone back.
At first only the holder checked that, and still told every peer of the word. Two members that came just as two others died could then campaign on it, before the holder had missed the dead. `sim.TestACopyWithoutALeaderKeepsToOneEra` showed that. Now no other process is told, and one that is present suspends the word.

The command now waits until a serving replica's commit index rises within one term, and fails otherwise.

| Option | Why not |
|---|---|
| Admit a present learner whose promotion is in the candidate's log | It mends this trigger alone, and changes who counts in an election. |
| Have the command ask again by itself | It would have to judge from outside whether the members were still those that the operator had agreed to. |

**Cost.** The command takes up to one tick longer, which is 0.5 s. If two elections are needed, an exact bump may be added twice.

**Tests.** `sim.TestOneAcceptedRiskIsEnoughAfterAPowerCutAmidASwap` and `sim.TestAnAcceptedRiskOutlastsASilenceJustAfterItsElection` fail without the fix. `sim.TestAnAcceptedRiskServesNoOtherProcessesOnceItHasLedToALeader` fails if the word is not bound.
