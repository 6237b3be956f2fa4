# B10: an abandoned Campaign undid a Proclaim, and an abandoned Lock came back after Unlock

**Found by** an independent test of the etcd API.

**How it showed.** A candidate waited at a follower that was then cut off. It asked again elsewhere, won and proclaimed. When the follower returned,
the value went back to the campaign's, in 9 or 10 of 10 elections. In the same way, 64 to 88 of 100 locks were held again after their Unlock.

**Cause.** A call is given its turn only while its own write to the key is the latest. One that found a later write put its key and value again, unconditionally.

**Fix.** That write now depends on the key's create revision, and leaves the value and the lease as they are. The call's first write had the same flaw: [B11](b11-late-join.md).

**Cost.** None. The abandoned call may still raise the key's version, so Observe may repeat a value.

**Test.** `steadyhand.TestALateCampaignCannotUndoItsRetry`, whose last two cases fail without the fix.
