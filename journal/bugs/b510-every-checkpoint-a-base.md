# B510: with a long history every checkpoint was a base, and leaders kept changing

**Found by** two fresh seeds, `TestSeedsWithRanges` 920001262 at `34fb7ff` and `TestSeedsWithChangingMembers` 910009322 at `2d7e67c`. Both still changed leader 30 s after the last fault.

**Wrong guess.** That a verdict, or a long write on a narrow link ([B89](b89-long-write.md)), deposed the leaders. Nearly every change had no evidence in the log: the leader had called itself unfit.
So had everyone else, in 40 to 79% of their reports.

**Cause.** A chain of checkpoints began again once it was twice the keys plus the longest log. But a base also holds the history, which here was some forty times that log or more. A fresh base thus counted as a long chain.
Each took 1.6 to 2.7 s, the log reached its limit long before, and a replica takes no entries until then. Whichever finished first took the lead, for a moment.

The defaults (256 MiB of history, 1 GiB of log) cannot do this. A `--history-bytes` of several GiB could.

**Fix.** The chain is measured against the base that would replace it. The seeds now end in terms 4 and 34, where they reached 37 and 85.
Sparing an unfit leader while its followers are unfit too was considered and left out: it would have stopped the changes, and not the stalls.

**Test.** `sim.TestALongHistoryDoesNotMakeEveryCheckpointABase`, which saw 72 bases and no increment without the fix.
