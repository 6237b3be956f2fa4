# B560: one user's revocation held up the others' watches

**Found by** [an independent test](../fleet-check.md) of [pools](../watch-pools.md), which caused it.

**How it showed.** 200 users watched one key through a relay, and four were deleted each second. In three runs on a crowded machine, a tenth of the others' events then took over 498, 514 and 798 ms.
Just before, that was 300, 152 and 348 ms.

**Cause.** A replica ends a pool's stream with `Unavailable` when any of its watches is revoked. The relay took that as it does any `Unavailable`, and kept the pool from that replica for 5 s.
So a few revocations sent 500 watches to a slow replica, and one more left them with none for 500 ms.

**Fix.** The error is `api.ErrWatchRevoked`, and a feed that gets it is opened again at once, at the best replica. That cannot spin, since each such end needs a change of users at that replica.
The refusal that follows is handled as before.

In two runs the figure was 133 and 345 ms during the deletions, against 115 and 328 before them. A revocation still costs its pool one move.

**Test.** `feeds.TestRevocationsNeitherHoldUpAPoolNorSendItToASlowReplica` shows both effects without the fix.
