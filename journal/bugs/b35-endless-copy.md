# B35: a restarted follower copied the state again and again

**Found by** an independent test of catching up under load.

**How it showed.** With a budget of 512 MiB, 60 MB of kept results and 40 MB/s of writes, a restarted follower ended some 30 copies in 45 s and never served.

**Cause.** A copy ends with the small state as of one entry, and the follower then needs the entries after it. The tail shrinks with the budget, and the small state does not.
More than a tail was written while it was sent, so those entries were gone everywhere.

**Fix.** While a peer is copying, and until it has fetched what follows, every replica keeps as much log as the small state is large. A donor sends at least half again as fast as the writes, so that is enough for the sending. [B158](b158-endless-copy-with-leases.md) replaced this with a rule that also covers the receiver's work.

**Cost.** Memory, only during such a copy and only if the small state is larger than the usual tail: up to an eighth of the budget, borrowed from the room for garbage.

**Test.** `sim.TestACopyEndsThoughItsSmallStateOutlastsTheTail`. The simulator's bound on the log in memory allows for the new limit, which is zero in its other tests, and so does the budget's test of its default limits.
