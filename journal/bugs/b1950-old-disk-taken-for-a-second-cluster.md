# B1950: after many swaps, a very old disk could stop the intact members

Such a disk now catches up, and the seeds have their first check back: see [B2353](b2353-long-absent-member-refused.md).

**Found by** one of 400 fresh seeds of `TestSeedsWithSwaps`, 121664540871468. No release had it.

**How it showed.** After swaps and other changes of members, r5 restarted from a disk of term 1, when the cluster was in term 13. It logged that it "has gone on from an old disk as a second cluster", and the run stopped there.

**The first cause was only wording.** The conflict was `Untraced`: the disk was older than the last 32 marks, and more than swaps had changed the voters. The guarantees say that such a disk is refused.
But the message asserted a second cluster, which nobody knew of. It now says that the disk *may* be of one, and why that cannot be told.

**The second was behind it.** Once the run could go past that line, r2 stopped too, with an intact and current disk, and marked that disk as old. It had been sent the roster of another disk of term 1.
`members.WentOnWithout` decides which of two parted histories stops: the one that "has yet to promote" a voter of the other. That took promotions to go one way. A swap also demotes, so each side had a voter
that was a standby to the other, and each could stop the other. One forgotten machine could so have stopped every founder that still voted.

**Fix.** A standby does not count as yet to be promoted in a roster that has seen more swaps end than the other. That needs no new field.

**Other ways.** A count of demotions for each member would also be right when a real second history makes more swaps than the first. That needs most voters to have old disks and then healthy standbys, and `Screen` keeps the two apart even so.
Remembering every mark would let such a disk catch up, but marks go with every message.

**What we had guessed.** That the diagnosis was simply false, and that the fix of [B1891](b1891-late-word-from-a-learner.md) might be at fault. Neither was so. Had we only excused the first line for r5's sake, and not run on, the second cause would have stayed.

**Tests.** `members.TestARosterFromBeforeASwapHasNotGoneOnWithoutAnybody` fails without the fix. `sim.TestAVotersDiskBeyondTheMarksIsRefusedForWhatItIs` has the message. The seeds' check changed: see [test-changes.md](../test-changes.md).
