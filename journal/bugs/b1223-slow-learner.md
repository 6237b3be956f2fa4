# B1223: a slow learner was never judged

**Found by** an independent test of slowness, on real replicas.

**How it showed.** A learner with 5% of a core was among the endpoints of etcd's Go clients. Their p99 stayed at 580 to 1,290 ms, and `status` called the cluster healthy.

**Cause.** The detector knew only voters, though a learner answers every call.

**Fix.** The voters judge learners too. A learner is no witness and no yardstick, and its verdict does not count towards the minority. It is not judged before it has first run, or by a sole voter, which has no other link to compare.

**Result.** In one real run, p99 was back with that of Steadyhand's clients within 4 s, and `status` named the learner.

**Cost.** A learner that is much farther away than the voters now has a verdict, as such a voter does. `status` and the alerts then say so.

**Test.** `sim.TestASlowLearnerHasAVerdictBesideASlowVoter`, which failed without the fix.
