# B2482: a power cut just as a swap ended still counted the former voter's disk

**Who found it.** A fresh seed of `TestSeedsWithSwaps`, 276835993948091. It has not been shown on real processes.

**How it showed.** Of three voters, one has just taken the vote of a fourth. Within a millisecond of the leader's committing that, all three lose power. Then one of them and the former voter come back with empty disks.
The cluster waited for an operator, although only a minority of its voters had lost a disk. Nothing was lost or answered wrongly.

**Cause.** No surviving disk says that the swap's last change was committed. So the replicas go by the roster before it, which has four voters, and two of those are empty.

**Fix.** If the candidate's log holds the demotion that ends a swap, that voter's empty disk is not counted (`election.isBeingDemoted`). A demotion that was committed is on three disks of the four, so the best log has it.
The lost disks are then less than a quorum of the four, and a minority of the three that stay, so the best log lacks nothing that either roster committed.

Within the promise no election was ever unsafe without this count: `model/swaps.pml` has no such rule, and lets any standby lose its disk. The count is for what lies beyond the promise, where the cluster must wait if it can tell that most disks are gone.

**The first version of the fix would have lost writes there.** The leader logged the demotion once the others held the promotion, which is before they know that it is committed.
Cut off just then, the old voter and one other can elect a leader as two of the *earlier* three, and commit writes together with its first entry. If both then lose their disks, the survivors see exactly what they see in this bug.

So the leader now logs the demotion only once the voters that stay have acknowledged an entry that it logged after applying the promotion. That is the roll call that a removal already has.
Such an entry carries the commit index, so whoever holds it goes by the four, and refuses its vote to a log that lacks it. A leader of 0.6.0 holds no roll call, so both halves apply only from cluster version 5 on.

**Option not taken.** To count the two members of a swap as one disk needs no roll call, and mends this seed. But it leaves the same wait when the other lost disk is not the new voter's, which is two cases in three.

**Cost.** A swap takes one more commit and 20 ms. An idle cluster first waits for its next tick, up to 0.5 s.

**Tests.** `sim.TestAPowerCutAsASwapEndsNeedsNoDiskOfTheFormerVoter` is now scripted, for each of the three other disks, and all three fail without the fix. The seed passed with the first half of the fix alone, which leaves its timing as it was.
`sim.TestNoDiskIsExcusedWhileTheVotersBeforeASwapCouldGoOn` fails without the roll call.
