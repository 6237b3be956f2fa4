# B1891: a learner's late report lets an old disk go on against the evidence

**Open.** It was found by looking for more of [B1890](b1890-late-word-from-a-standby.md)'s kind. `dd9a6d4a` has it too.

**How it shows.** Two voters promote a third. The follower logs the promotion and is then cut off, and its link from the newcomer stalls. The leader and the newcomer
acknowledge a write. The leader returns with an old disk, and the two earlier voters rightly wait for the newcomer. Then the stalled link delivers reports
from before the promotion. The newcomer looks present for 300 ms, the two elect a leader, and a read misses the write. Four voters that promote a fifth have the same rule, and were not tried.

**What is promised.** Half of the earlier voters have old disks, which is the stated limit on former voters. But the guarantees also say that old disks do not go on against such evidence.

**Cause.** `rejoin.absentNewVoter` is asked only by the voter that has the promotion in its log. If that has not restarted, a report of any age makes the learner present to it.

**Why B1890's fix does not do.** There every voter waits for the standby that the roster marks. A learner is marked from the moment it is added, and may never start.
Two voters, whose every election takes both, would then have no leader.

**A likely fix.** The candidate names the learner in its request for votes, and each voter grants only if it has word from that learner itself. That changes a peer message.
The word should also say whether the learner has entries beyond the promotion: by reading, it can acknowledge a write before it knows that its promotion is committed.

**Test.** `sim.TestALearnersLateReportElectsNoEarlierVoters`.
