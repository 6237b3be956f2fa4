# B130: A refused watch hid at a replica that was cut off

**Found by** an independent test of the fix for [B68](b68-moving-streams.md).

**How it showed.** After a revocation, with one follower cut off from its peers, a relay's watch streams neither ended nor got events until the partition healed.

**Cause.** The relay passed on a refusal only when no other replica was left to try. The one that was cut off had not seen the revocation, and took the stream.

**Fix.** A replica without a leader does not count as one left to try.

**Cost.** None.

**Test.** `feeds.TestARefusedWatchDoesNotHideAtAVoterWithoutALeader`.
