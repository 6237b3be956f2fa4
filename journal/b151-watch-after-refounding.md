# B151: a watch waits in silence after its cluster is founded afresh (open)

**Found by** running the case of [B78](b78-history-error.md) again, after the fix for [B22](b22-stranger-cluster.md), which caused it.

**How it showed.** A cluster of one lost its folder and was founded again. The Go client's watch neither ended nor showed anything in 20 s. It used to end with `ErrHistoryChanged`.

**Cause.** The client no longer follows a cluster that was not restored from its own. It treats those endpoints as down, and a watch waits for them.

**Not yet tried.** End the watches with that error once most of the client's endpoints have a leader in an unrelated cluster, without moving there.

**Test.** `client.TestAWatchEndsWhenItsClusterIsReplaced` is expected to fail. It also shows that a watch does end after a restore.
