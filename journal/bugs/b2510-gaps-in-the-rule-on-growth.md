# B2510 to B2512: three gaps in the rule on growth

**Found by** an independent attempt to break [that rule](../outgrowing.md), on real processes. No release had the rule. In each case old disks that were cut off gave an old value, took a put that was then lost, and granted a held lock.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| B2510 | Three voters and a standby swapped once, and grew to five. Two voters' disks went back, and they went on with the former third. | The rule counted a former set as if all its members still voted. Three are a majority of five, but not once one is a standby. | The roster records the fewest voters that the cluster has had beside standbys. Growth asks for new flags as soon as such a set, less its standbys, could be a minority. |
| B2511 | Three shrank to one and grew again. That member later lost `existing`, and nothing noticed. | Only a sole *founder* was held to the flag. | The roster records who has been the only voter. |
| B2512 | The founders' flags named a standby and a learner, which allowed seven voters, but stopped no old disk. | [B2351](b2351-flags-name-standbys.md) had left out the standby, and one learner is no evidence. | Only standbys *alone* are left out. |

For B2510 we first thought of asking every cluster with standbys for the flags of a cluster that is larger by two. That would have refused five voters an ordinary replacement, if they removed before they added.

**Cost.** Three voters with a standby need a round of restarts before their fifth voter. The roster has two more small fields, which release 0.6.0 keeps and ignores.

**Tests.** `sim.TestFormerVotersDoNotGoOnOnceASwapAndAGrowthHaveMadeThemAMinority`, `sim.TestFiveVotersWithStandbysReplaceAMemberEitherWayWithTheirFirstFlags`, `sim.TestAVoterThatWasLeftAloneIsHeldToItsFlagAfterwards`,
`steadyhand.TestAVoterThatWasLeftAloneExitsIfItLosesItsFlagOnceTheClusterHasGrown` and `sim.TestFlagsThatNameALearnerAndAStandbyStopOldDisks`.
