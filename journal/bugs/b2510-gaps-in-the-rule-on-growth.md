# B2510 to B2512, and B2514: gaps in the rule on growth

**Found by** an independent attempt to break [that rule](../outgrowing.md), on real processes. No release had the rule. In each case old disks that were cut off gave an old value, took a put that was then lost, and granted a held lock.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| B2510 | Three voters and a standby swapped once, and grew to five. Two voters' disks went back, and they went on with the former third. | The rule counted a former set as if all its members still voted. Three are a majority of five, but not once one is a standby. | The roster records the fewest voters that the cluster has had beside standbys. Growth asks for new flags as soon as such a set, less its standbys, could be a minority. |
| B2511 | Three shrank to one and grew again. That member later lost `existing`, and nothing noticed. | Only a sole *founder* was held to the flag. | The roster records who has been the only voter. |
| B2512 | The founders' flags named a standby and a learner, which allowed seven voters, but stopped no old disk. | [B2351](b2351-flags-name-standbys.md) had left out the standby, and one learner is no evidence. | Only standbys *alone* are left out. |
| B2514 | A cluster that had replaced three members, or had shrunk, grew to seven with just the flags that the refusal gave. They stopped no old disk. | A name in the flags was excused if it could be a removed member's. | No name is excused in flags that say `existing` and name every voter of the disk. After any removal, only such flags allow the growth. |

The same attempt noted that `status` let an unusable `--runtime-dir` pass with one or two voters, though a restart can now make those wait. It no longer does.

For B2514, to keep the removed members' names would not have done, since names and addresses are used again.

For B2510 we first thought of asking every cluster with standbys for the flags of a cluster that is larger by two. That would have refused five voters an ordinary replacement, if they removed before they added.

**Cost.** B2514's fix makes three or more intact voters wait after a power cut in one new case. A voter's flags say `existing`, and were edited to name all the members. It has not run with them since, and the cluster has shrunk by two.
That is [the very same](../evidence-of-a-later-cluster.md#what-no-rule-can-do) to them as an old disk after a growth with the same names. The message says to correct the flags.

Three voters with a standby need a round of restarts before their fifth voter. The roster has two more small fields, which release 0.6.0 keeps and ignores.

**Tests.** `sim.TestFormerVotersDoNotGoOnOnceASwapAndAGrowthHaveMadeThemAMinority`, `sim.TestFiveVotersWithStandbysReplaceAMemberEitherWayWithTheirFirstFlags`, `sim.TestAVoterThatWasLeftAloneIsHeldToItsFlagAfterwards`,
`sim.TestFormerVotersDoNotGoOnThoughTheyRememberRemovedMembers`, `steadyhand.TestAVoterThatWasLeftAloneExitsIfItLosesItsFlagOnceTheClusterHasGrown` and `sim.TestFlagsThatNameALearnerAndAStandbyStopOldDisks`.
