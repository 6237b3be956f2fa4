# B121: Compare-and-swaps through a relay collapsed

**Found by** an independent test of the fix for [B8](b08-refused-but-applied.md).

**How it showed.** With five members 2 ms apart, 98,215 of 120,000 small transactions with a get in one branch failed, at 8,000 a second.

**Cause.** Every write that may return keys waited for a window of 32 a voter, however small its result.

**Fix.** Each such result of up to 64 KiB lets two more of these writes use the ordinary window. So the window doubles while results are small, and closes within a few seconds of their ending. None of the 120,000 fails now.

**Cost.** On a relay that is busy with small results, a sudden burst of large ones is held back less: up to 1,024 may pass. If they fill the voter's room for results, one that the cluster has not kept is lost, and its caller is told that the write ran.

**Test.** `relay.TestTheWindowForResultsOpensWhileTheyAreSmall`.
