# B89: on modest links, one large put set off a chain of elections

**Found by** an independent test of the core.

**How it showed.** Five replicas with links of 20 Mbit/s, and one put of 1.4 MB. The put failed, everyone else stood still for 7 s, and there were five new terms. etcd answers it in 3 s.

**Cause.** Heartbeats and reports wait behind an entry on the log's connection, and a peer counted as heard only at the end of a frame. So the followers forgot
a leader that was busy sending, and the half-delivered entry began again with the next. With that mended, the delay still drew verdicts on each leader's link in turn, with the same effect.

**Fix.** The transport tells the replica while a frame is arriving, and that counts as a sign of life: against silence, for presence, for a follower's
election timer, and for the leader's quorum. It holds for a large write on its way *to* the leader too. And while a write of 64 KiB or more is crossing, a verdict on the leader's link must
have stood for 3 s, unless some link has been seen to do four times better. One against the next leader, if that is slow from the start, must stand for 1.5 s, so that two sick leaders are gone in 5.
Only after those is there at most one change in 15 s. At first that wait followed any change, even a death, and so could keep a really slow leader for 15 s.

The put now takes 3.3 s as a rule, but one that meets a change of leader takes up to 7. On a busy machine, small calls timed out in three of eight runs of five such puts, as did one large put.
A run had one to four changes, against 25 before. Some are for the link, and some for a silence of milliseconds near the end of the write. Allowing a longer silence while bytes were arriving did not stop those.
A write that needs more than 3 s to reach the followers still meets a change, or two, and begins again with each. That is an open bug. Until another link has been tried,
such a leader cannot be told from one whose link alone is narrow, and to wait for the write would keep that one for over 5 s. The cure is for the followers to test their links.

**Cost.** Three new fields in peers' messages. Under large writes, a leader whose link really is the only narrow one, and is not known to be, stays for up to 3 s, or for 15 s if it is the third slow leader in a row.

**Test.** The script `long-message-is-a-sign-of-life`, `peer.TestALongFrameIsReportedWhileItArrives`, `failover.TestALargeWriteIsGivenTimeToCross`,
`health.TestALargeWriteExcusesNoLinkThatIsKnownToBeFarNarrower` and `sim.TestALeaderSaysWhileALargeWriteIsCrossing`.
`TestALargeWriteIsGivenTimeToCross` used to require 15 s of the second leader, and now requires it of the third and fourth. It and
`failover.TestLargeWritesKeepNoSlowLeaderForLongAfterAnotherHasDied` fail under the first rule. `failover.TestAWriteThatNeedsFourSecondsToCrossChangesNoLeader` is expected to fail.
