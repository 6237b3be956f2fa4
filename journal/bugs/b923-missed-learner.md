# B923: a member that missed a learner's visit could not help a restarted majority

**Found by** an independent test of replication, on real processes.

**How it showed.** One of three was down while a learner was added and removed. Later it and another, both with their records, waited for the third.

**Cause.** A witness had to have applied the log as far as the present voters, to know the floors of earlier ones. Any removal that it had missed might have been a voter's.

**Fix.** Each roster carries its leader's floors, so whoever knows the voters knows those. To note when the voters last changed would have mended only this case. This also ends the documented wait after a missed change of voters, and [B372](b371-donor-refutes-claims.md).

**Cost.** A roster grows by up to ten floors. The fix begins at cluster version 3.

**Test.** `sim.TestAMemberThatMissedChangesOfMembersStillResumes`, which fails without it.

**An independent attempt to break it** found nothing.
