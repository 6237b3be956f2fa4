# B111: a learner with newer users blocked `accept-risk`

**Found by** an independent test of the fix for [B1](b01-empty-replica-root.md), which caused it.

**How it showed.** A voter told root to ask the learner, whose users were newer, and the learner said that nobody was waiting for an operator.

**Cause.** A replica leaves the decision to any peer that knows the users better, but a learner cannot accept the risk.

**Fix.** It leaves it only to a voter. The voters' users are also the ones with which the cluster goes on, unless a voter's log has newer.

**Cost.** A user whose deletion only a learner still knows of can accept the risk.

**Test.** `replica.TestALearnerWithNewerUsersDoesNotBlockAcceptingRisk`.
