# B2453: a restarted replica forgot that a client compacts

**Who found it.** An independent test of the core.

**How it showed.** A client compacted, and a burst of writes then trimmed the history past its revision. A follower restarted and later led. It trimmed that client's history to five minutes.

**Cause.** The time of the last compaction was only in memory. A starting replica guessed it from whether a client had set the compacted revision, which any later trim hides.

**Fix.** From version 5 the state has the logged clock of the last compaction, in its hash and in every export. A restore's own compaction does not count.

**What was not chosen.** Taking any past compaction for a recent one needs no new format. But one compaction by hand would then have cost 25 hours of full history after every restart, for ever.

**Cost.** One number in the state. Until a client compacts at version 5, the old guess applies.

**Test.** `store.TestARestartedReplicaKnowsWhenAClientLastCompacted`.
