# B1891: a learner's late report let an old disk go on against the evidence

**Found by** looking for more of [B1890](b1890-late-word-from-a-standby.md)'s kind. `dd9a6d4a` has it too, and so does a cluster until it is at version 4.

**How it shows.** Two voters promote a third. The follower logs the promotion and is then cut off, and its link from the newcomer stalls. The leader and the newcomer
acknowledge a write. The leader returns with an old disk, and the two earlier voters rightly wait for the newcomer. Then the stalled link delivers reports
from before the promotion. The newcomer looks present for 300 ms, the two elect a leader, and a read misses the write. Four voters that promote a fifth did the same, with two old disks.

**What is promised.** Half of the earlier voters have old disks, which is the stated limit on former voters. But the guarantees also say that old disks do not go on against such evidence.

**Cause.** Only a voter with the promotion in its log waited for the learner. If that had not restarted, a report of any age made the learner present to it.

**Why B1890's fix does not do.** There every voter waits for the standby that the roster marks. A learner is marked from the moment it is added, and may never start.
Two voters, whose every election takes both, would then have no leader.

**Fix.** A unanimous request for votes names the learners whose promotion the candidate has logged (`Raft.new_voters`). Each voter grants only if it has word from them itself,
and their logs are no better than the candidate's ([B1940](b1940-newcomer-unaware-of-its-vote.md)). A learner that never starts is never promoted, so nobody waits for it. A campaign at risk names nobody.

**Why it holds.** A committed promotion is on some intact disk, so the candidate has it, since every voter finds its log good enough. A report counts only if it names the process that takes it.
So the voter that lost its disk last has word from after that loss, and by then the learner had whatever the lost disks helped to commit. No clock is in this. `model/promotions.pml` checks this among two voters and among four (98,172 states), and loses the write if only the holders of the promotion ask.
It has one promotion, one write and one leader, and takes the rules of `rejoin.pml` as given.

**It also closes a gap in B1890's fix,** which was read and not reproduced. The candidate checks the voters' rosters when it decides to stand, but its requests leave a sync later, to whichever processes
it then knows. One that had just started with a roster from before the swap would ask nobody. Now the request names the standby.

**Other ways.** The name could go in reports. Then the wait would show in every status, but a voter can be asked before it has the candidate's present report.

**Cost.** If the candidate hears the learner and another voter does not, campaigns repeat until that link mends. Only that voter's log says why.

**Tests.** `sim.TestALearnersLateReportElectsNoEarlierVoters` reads a stale value without the fix, among two voters and among four.
`sim.TestTwoVotersElectBesideALearnerThatNeverStarts` and `rejoin.TestAVoterNeedsItsOwnWordFromTheLearnerThatACandidateNames` have the rest.
