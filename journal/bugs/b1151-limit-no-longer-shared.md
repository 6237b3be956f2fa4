# B1151 and B1152: a leader was kept for a limit that the other links no longer shared

**Found by** a test of the cases next to [B1006](b1006-leaders-swap-on-narrow-links.md), in the simulator.

**How it showed.** Every link was too narrow for 6 s. All but the leader's then mended, and p99 took 5.6 to 8.4 s to return.

**Cause.** Only a link that had never been full was tested. Once all had been, nothing but a catch-up could show that one was wider now.

**Fix (B1151).** While a leader is accused, and kept for a shared limit, the followers take turns at testing theirs. Three seeds of four now recover in 0.4 to 2.3 s.

**Cost.** Where all links stay narrow, each follower sends padding every 2.5 s, until its link reads as full.
Under 64 Mbit/s that takes too long, so there the tests are not repeated. At first they were: with a put of 1.4 MB every 5 s on real links of 16 Mbit/s, one run of two then timed out 31 calls and lost two leases. Three runs without them failed nothing.

**B1152, [since fixed](#the-fix-of-b1152).** On the fourth seed the leader's clients had left it, and its link was then nearly wide enough. It was accused too seldom for a test to follow, probably because the limits still allowed for the overload's delays.
Testing during its probation too did not help, and kept a leader in another run.

**Test.** `scenario.TestALimitThatIsNoLongerSharedKeepsNoLeader` fails without the repeated tests on three seeds of four.
It first used the two seeds above that recovered soonest, until a change of timing made one show B1152. Its leader's link is now too narrow even without clients.
That first scenario passes again, so the test runs both. A longer one is kept for B1152.

## An attempt on B1152

Two seeds of 16 missed. In the one that was traced, the yardstick for slow replies was 48 ms when the links mended, and still 7 ms eight seconds later. So the leader's wandering queue drew no accusation.

| Change, for a link that has been full and queues sooner than another | Seeds of 32 that missed |
|---|---|
| The yardstick is at most three times the recent average | 3: one never recovered, and two took 5.4 and 6.9 s |
| [That, and replies may be late for only 2% of the time](../data/b1152-forget-the-overload.patch) | 1, which took 5.3 s |

Neither was kept. The second does not close the bug, and has not met healthy clusters whose links are nearly full.

## The fix of B1152

[The link's owner](../link-owner.md) measures the leader's link, so neither the test nor the verdict waits for late replies any more. Followers test their links while the leader's has a queue,
and a leader is charged for as long as its capacity is under twice what any member sends. `scenario.TestTheLastNarrowLinkIsLeftBehindAfterAnOverloadOfAll` is now an ordinary test, on the eight seeds in which it used to look for the miss.
