# B120: distant survivors kept splitting the vote

**Found by** an independent test of the fix for [B36](b36-far-voter.md), which caused it.

**How it showed.** With three members 800 ms apart, most failovers took 12 s to over 50 s. They had taken about 6 s.

**Cause.** Every retry now waited three more round trips, but the jitter stayed under one. The two survivors stood together, again and again.

**Fix.** Where an ordinary election is possible, the voter with the best log retries about two round trips before the others. A candidate also waits a round trip for the
votes of its first campaign. Neither changes anything while the round trip is under 50 ms.

**Cost.** None.

**Test.** `sim.TestDistantSurvivorsDoNotKeepSplittingTheVote`: its twenty failovers take 4.6 to 5.1 s, and 10 to 56 s without the fix.
