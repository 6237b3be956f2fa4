# B430: after one slow commit, a renewal at a laggard held back every expiry

**Found by** a fresh seed, one in 12,500 (`TestSeedsWithRanges`, 910001494, at `9d62d1f`). An abandoned lease of 2 s lasted 6 s. It came with [renewals as sets](../lease-sets.md).

**Cause.** Expiry waits for renewals at any one replica that is in step with the log. "In step" meant within the longest tick, which is eight of the slowest recent commits.
After a commit of 0.8 s, a replica whose copy of the state hung for 4 s still passed, and one renewal waited there throughout.

**Wrong guesses.** A late copy of a renewal was suspected first, and then the table's buckets. Printing each tick's lag showed it growing with the clock.

**Fix.** Entries are applied from memory, so a slow commit is no reason to be behind. The limit is now 500 ms and two of the quorum's round trips.

**Test.** `sim.TestARenewalAtALaggardDelaysNoExpiryAfterASlowCommit`, which fails without the fix. The seed passes with the fix applied to its commit.

**A second case** (`TestSeeds`, 910010410, at `2d7e67c`). A replica with a slow disk made one short copy of the state after another. It was never 500 ms behind, but forwarded nothing for 2 s.
One that is copying, or has a verdict, no longer counts by itself. That seed passes now, but this case has no scripted test.
