# B89: on modest links, one large put set off a chain of elections

**Found by** an independent test of the core.

**How it showed.** Five replicas with links of 20 Mbit/s, and one put of 1.4 MB. The put failed, everyone else stood still for 7 s, and there were five new terms. etcd answers it in 3 s.

**Cause.** Heartbeats and reports wait behind an entry on the log's connection, and a peer counted as heard only at the end of a frame. So the followers forgot
a leader that was busy sending, and the half-delivered entry began again with the next. With that mended, the delay still drew verdicts on each leader's link in turn, with the same effect.

**Fix.** The transport tells the replica while a frame is arriving, and that counts as a sign of life: against silence, for presence, for a follower's
election timer, and for the leader's quorum. It holds for a large write on its way *to* the leader too. And while a write of 64 KiB or more is crossing, a verdict on the leader's link must
have stood for 3 s and be the first in 15 s, unless some link has been seen to do four times better.

The put now takes 3.3 s and nobody's calls fail, as with three replicas at 10 Mbit/s and seven at 50. There were up to two changes of leader in five such puts.
A write that needs more than 3 s to reach the followers still meets a change: five replicas at 10 Mbit/s took 17 s over it (26 before), where the bytes alone need up to 5.6.

**Cost.** Three new fields in peers' messages. Under large writes, a leader whose link really is the only narrow one, and is not known to be, stays for up to 3 s, or 15 s after another change.

**Test.** The script `long-message-is-a-sign-of-life`, `peer.TestALongFrameIsReportedWhileItArrives`, `failover.TestALargeWriteIsGivenTimeToCross`,
`health.TestALargeWriteExcusesNoLinkThatIsKnownToBeFarNarrower` and `sim.TestALeaderSaysWhileALargeWriteIsCrossing`.
