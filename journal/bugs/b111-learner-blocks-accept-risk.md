# B111: a learner with newer users blocked `accept-risk`

**Found by** an independent test of the fix for [B1](b01-empty-replica-root.md), which caused it.

**How it showed.** A voter told root to ask the learner, whose users were newer, and the learner said that nobody was waiting for an operator.

**Cause.** A replica leaves the decision to any peer that knows the users better, but a learner cannot accept the risk.

**Fix.** At first it left it only to a voter, so a user whose deletion only a learner knew of could accept the risk. Since [B147](b147-learner-saw-auth-enable.md) a learner can accept it.

**Cost.** See B147.

**Test.** `replica.TestALearnerWithNewerUsersDoesNotBlockAcceptingRisk`.
