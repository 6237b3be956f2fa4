# B2101: a disk that was rebuilt elsewhere could be taken for an old one

**How it showed.** A fresh seed of `TestSeedsWithChangingMembers`, 274602740161722, ended with the cluster waiting for an operator. Nothing was lost or answered wrongly.

**Cause.** A member voted in term 1, moved to another machine, lost its disk there, and was rebuilt and confirmed, all in that term. Its new disk had no vote.
It then moved back, where the first machine's record still named the vote. So it took its disk for an older copy. One other voter of four had a damaged disk, and two lost disks need an operator.

**Fix.** A disk without a vote holds the recorded one if it has an entry of that term. Such a disk cannot vote twice: every candidate of a term has a log that ends in an earlier one, and Raft refuses it.
Nor can it be a copy from before the vote, since by the same rule a vote in a term comes before that term's entries. The record's last entry is checked as before. A disk with a different vote still counts as old.

**Tests.** `rejoin.TestADiskHoldsTheRecordedVoteOnlyIfItCannotGiveAnother`, and the seed in `sim.TestADiskThatWasRebuiltElsewhereIsNotTakenForAnOldOne`.

**A second reading** (model-labelled) found no hole, and two slips. We had thought that no model has this rule, but `model/resume.pml` does, and now has the new one.
Its six usual searches with records find no violation, nor do the four wider ones, in 2.1 to 8.7 million states. The new case is reached, and leaving the vote unchecked is still caught.
And such a disk can be a copy from before the vote in one case: a replica that abandons an epoch records a vote for a leader whose entries it may already have. That copy cannot vote in the term either.
