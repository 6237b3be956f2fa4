# B1251: a run that was ousted amid a change of leader campaigned, and committed entries were lost

**Found by** the simulator, in one of 640 seeds with second runs. It was a gap in the fix of [B1121](b1121-second-run-gaps.md), and was not staged on real processes.

**How it showed.** Of five, a member's first run and two others had agreed to replace the leader. That run was then ousted, and still campaigned. The two elected it, while its second run and the other two committed more.
It could commit nothing, but its entry of the later term won the next election, which overwrote those commits.

**Cause.** Only a confirmed run may want a change, and the campaign that follows took that as still true. An unconfirmed run shows no footing, so nobody dropped its requests, and Raft counted its own vote.

**Fix.** The successor must be confirmed when it campaigns. And whatever began an ordinary campaign, a run takes no vote for it unless it is confirmed at that moment. This costs nothing.

**Test.** `sim.TestARunThatIsOustedAmidAReplacementDoesNotLead` replays the seed, which failed without the fix. It depends on the simulator's timing, so the script `ousted-successor` stages the campaign too, and has a planted bug. Seeds 1 to 2,500 pass. No independent test has tried the fix.
