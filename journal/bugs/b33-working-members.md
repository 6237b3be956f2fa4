# B33: a change of members could cost the quorum

**Found by** independent tests of consensus and of the operator's tools.

**How it showed.** Two `member update`s in a row were both granted, and nothing was written afterwards. The same followed a removal beside a
member with a full or hung disk, or one that could send but not receive.

**Cause.** A member counted as working if its reports arrived, and the leader always counted itself.

**Fix.** A removal or a move gets a *roll call*. A member counts, the leader included, only once it has acknowledged an entry
that was logged after the request came and after the previous change took effect. So there is no window in which a member that has just been
moved still looks well. The request's own emptied batch is that entry.

A promotion needs no roll call: the voters that commit it, with a learner that is in step, are a quorum of the next roster. But a learner
that had just been moved passed for in step, so it must now have acknowledged an entry since its move.

**Cost.** A removal or a move takes one more commit. Each request that is refused now waits its own 2 s. One that needs a
member whose acknowledgements take over 2 s is refused.

**Test.** `replica.TestASecondMoveWaitsForTheFirstMember`, `replica.TestALearnerThatHasJustBeenMovedIsNotPromoted`, and the script
`removal-needs-acknowledgements`. Each fails without the fix.
