# B1940: a write rested on a newcomer that did not know of its vote

**Found by** reading, beside [B1891](b1891-late-word-from-a-learner.md), and then shown in the simulator. It needs no late message.

**How it showed.** Two voters promote a third, and a write follows at once. The newcomer acknowledges both entries, and hears no more. The follower acknowledges only the promotion.
The leader applies that, counts the newcomer, and commits the write. Then it returns with an old disk. The newcomer is present, but is still a learner by its own account,
so the two elect the follower and the write is lost. Four voters did the same with two old disks.

**Cause.** The voters asked only that the learner be present, and have *applied* no more than they hold.

**Fix.** Where a promotion leaves the quorum as it was, the voters also wait while the learner's log is better than theirs (`rejoin.DoubtOfPromotions`).

That alone was safe, but a learner cannot stand, so a plain power cut could need an operator. With voters that sync in 10 ms and a faster learner, power was cut at 30 moments, 2 ms apart, from the request on.
Four of them left the cluster waiting, among two voters and among four, where none had before.

So a leader also sends that learner no append until it can say that the promotion is committed (`rejoin.HoldsBack`). To Raft that is a lost message. A learner with later entries then knows
that it votes, and tells the others. None of the 30 moments needed an operator. The wait remains for a learner that has yet to apply what it knows, and for leaders of the last release.

**Cost.** The newcomer falls behind by one commit, just as it gets its vote. A power cut amid a promotion by a leader of the last release can still need `accept-risk`.

**Tests.** `sim.TestNoWriteRestsOnANewcomerThatKnowsNothingOfItsVote` loses the write without the fix. `sim.TestAPowerCutAmidAPromotionNeedsNoOperator` fails with only its first half.
