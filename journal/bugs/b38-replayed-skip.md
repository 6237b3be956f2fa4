# B38: an emptied replica replayed a skipped command

**Found by** an independent test of the operator's procedures.

**How it showed.** After a skip in a young cluster, a replica was emptied and started without the flag, as the documents advise. It ran the command, found that its state differed, and advised emptying its folder. It did so every time.

**Cause.** A replica that lags asks for entries first, and the others still held the whole log in memory.

**Fix.** A replica drops its log in memory up to the latest skipped command, when it applies that and when it starts. So neither a leader nor a donor can send the command,
and whoever lacks it copies the state, which records the skip. That covers a replica that was only away, too.

**Cost.** A replica that is behind at a skip copies state where entries would have done.

**Test.** `sim.TestAnEmptiedReplicaNeverReplaysASkippedCommand`.

The run on real processes that showed this skips a put that has run, without `:revision`. Replicas have refused that since [B235](b235-skip-reuses-revision.md), so it no longer gets through its set-up.
With `:revision`, and the same steps and checks, the emptied replica did not run the command, in two runs.
