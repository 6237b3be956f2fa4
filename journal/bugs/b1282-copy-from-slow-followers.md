# B1282: mended replicas copied from the slow ones, and not from the healthy leader

**Found by** an independent test of slowness in new shapes.

**How it showed.** A narrow link, or a loss of 10%, moved from two followers of five to the other two. The first two needed copies, and got 0.3 MB a second. Every commit waited for the slow two, and most calls failed for the 24 to 36 s that were left.

**Cause.** The leader was never a suitable donor, and a donor was left only for a suitable one.

**Fix** (`Fetcher.needsLeader`). The leader is suitable for a copy if each follower is unsuitable, or has given under a sixteenth of the idle pace. It is kept while it does better than that.

**Cost.** The leader then does a donor's work, within the same budget. A receiver whose own link is that narrow also tries it.
No quorum is prompt until a copy ends, so a large state still takes longer than five seconds.

**Test.** `sim.TestACopyTurnsToTheLeaderIfEveryFollowerGivesNextToNothing` fails without the fix. On real processes, with narrow links, no call failed and latency was back within 3 s.
With the loss it was back within 6 s, and some hundreds of calls of etcd's client were refused meanwhile.

An independent test of the fix found that with a larger state the mended two fetched entries from the slow two, for 9 to 18 s. The rule now holds for entries too.
`sim.TestAFetchOfEntriesLeavesFollowersThatHaveBecomeSlow` fails without that. Entries are not timed, so there it takes a verdict against the donor.
