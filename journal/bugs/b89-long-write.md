# B89: on modest links, one large put set off a chain of elections

**Found by** an independent test of the core.

**How it showed.** Five replicas with links of 20 Mbit/s, and one put of 1.4 MB. The put failed, everyone else stood still for 7 s, and there were five new terms. etcd answers it in 3 s.

**Cause.** Heartbeats and reports wait behind an entry on the log's connection, and a peer counted as heard only at the end of a frame. So the followers forgot
a leader that was busy sending, and the half-delivered entry began again with the next. With that mended, the delay still drew verdicts on each leader's link in turn, with the same effect.

**Fix.** The transport tells the replica while a frame is arriving, and that counts as a sign of life: against silence, for presence, for a follower's
election timer, and for the leader's quorum. It holds for a large write on its way *to* the leader too. And while a write of 64 KiB or more is crossing, a verdict on the leader's link must
have stood for 3 s, unless some link has been seen to do four times better. One against the next leader, if that is slow from the start, must stand for 1.5 s, so that two sick leaders are gone in 5.
Only after those is there at most one change in 15 s. At first that wait followed any change, even a death, and so could keep a really slow leader for 15 s.

A write that needed over 3 s still met a change, since its leader could not be told from one whose link alone is narrow. So now, if that link is full at under 32 Mbit/s, the followers test theirs meanwhile, one at a time.
Once a quorum's have been full at under twice its rate, and none has ever carried as much, the leader stays. The 3 s count from the write, and not from a verdict that an earlier one left, and the news of a write leaves ahead of it.

At 20 Mbit/s, five puts then met no change, and no call failed. At 16 the put needs 4.2 s, and fifteen met two changes, on a crowded machine. One failed, and 75 of about 5,300 small calls timed out behind those that took over 5 s. An independent test on a busy machine saw the bug in 31 puts of 140.

**Still open.** In the one change that was traced, two followers had not yet had the news and a third had heard nothing for 150 ms, since the first packets of the write filled the leader's queue.
And where the kernel does not show a full link, as behind a proxy or off Linux, no test can settle anything, so a write of over 3 s still meets a change or two. To wait there would keep a sick leader for over 5 s.

**Cost.** Three new fields in peers' messages. Under large writes, a leader whose link really is the only narrow one, and is not known to be, stays for up to 3 s, or for 15 s if it is the third slow leader in a row.
Each follower may fill its own link once, for up to 250 ms. A leader whose link is under 32 Mbit/s, but over half as wide as the others', stays while large writes fill it.

**Test.** The script `long-message-is-a-sign-of-life`, `peer.TestALongFrameIsReportedWhileItArrives`, `failover.TestALargeWriteIsGivenTimeToCross`,
`TestALargeWriteIsGivenTimeThoughAnEarlierVerdictStands`, `health.TestLinksAreAllNarrowOnceAQuorumsHaveBeenFull`, `TestALargeWriteExcusesNoLinkThatIsKnownToBeFarNarrower` and `sim.TestALeaderSaysWhileALargeWriteIsCrossing`.
`TestALargeWriteIsGivenTimeToCross` used to require 15 s of the second leader, and now requires it of the third and fourth. It and
`failover.TestLargeWritesKeepNoSlowLeaderForLongAfterAnotherHasDied` fail under the first rule. `failover.TestAWriteThatNeedsFourSecondsToCrossChangesNoLeader` is expected to fail.

## Why a longer wait cannot mend it

Where the kernel shows nothing, the policy has the same evidence of a sick link as of links that are all narrow. `TestAWriteThatNeedsFourSecondsToCrossChangesNoLeader` gives it that evidence and requires
4 s. `TestALargeWriteIsGivenTimeToCross` gives it the same, and requires that this leader and the next, which gets half as long, be gone within 5 s. With a wait of 4 s they take 6.
Giving the first 4 s and the second under one would only move the limit, and no wait within promise 3 serves a write that needs 5 s.

That rules out a fix in package `failover`, and not every fix. The followers could time each other's padding as it *arrives*, which needs no help from the kernel and would see through a proxy.
It needs a new field in reports, and was not built.

**Later,** [pacing long messages](../long-messages.md) removed most of what was open.

[B1006's rule](b1006-leaders-swap-on-narrow-links.md) does not close the rest, since it needs links that read as full, and two changes to learn from.
With a put of 1.4 MB every 5 s at 16 Mbit/s, on a machine with twice as much work as cores, a minute had 3 and 4 changes before it, and 3, 3 and 5 after.
