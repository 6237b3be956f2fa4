# B147: a learner blocked `accept-risk` if the voters missed `auth enable`

**Found by** an independent test of the fix for [B111](b111-learner-blocks-accept-risk.md), which did not cover it. The bug is older than that fix.

**How it showed.** One voter of three was stopped during `auth enable`. Then another died, and the third lost its disk. `status` advised `accept-risk`, but with or without root's
password the voters said that they were not serving, and the learner that nobody was waiting for an operator.

**Cause.** Only the learner could tell root from a stranger, and only a voter could accept the risk.

**Fix.** The member with the newest users judges, learner or not, and the voters take its word. That replaces the rule of B111, under which a user whose deletion
only a learner knew of could accept the risk. A voter names the member to ask. If that one has gone, a voter without users still refuses, since it would take anyone for root, but
now says what to do: bring it back, or else restart the voter.

**Cost.** The learner must then be among the command's endpoints, or be stopped. The cluster still goes on with the voters' log, and so with their users: here, with authentication off.

**Test.** `replica.TestALearnerThatAloneSawAuthEnabledDoesNotBlockAcceptingRisk`, `TestAUserWhoseDeletionOnlyALearnerKnowsCannotAcceptRisk` and
`TestAVoterThatLacksAnAbsentLearnersUsersNamesTheWayOut`, which fail without the fix. The first, and B111's test, used to ask one voter. They now ask it and then the learner, as the
command does, and also require that the cluster then serves.
