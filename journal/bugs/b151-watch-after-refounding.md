# B151: a watch waited in silence after its cluster was founded afresh

**Found by** running the case of [B78](b78-history-error.md) again, after the fix for [B22](b22-stranger-cluster.md), which caused it.

**How it showed.** A cluster of one lost its folder and was founded again. The Go client's watch neither ended nor showed anything in 20 s. It used to end with `ErrHistoryChanged`.

**Cause.** The client no longer follows a cluster that was not restored from its own. It treated those endpoints as down, and a watch waits for them.

**Fix.** Its watches end with that error once its own cluster has had no leader for 10 s, and most of its endpoints, those that it found included, have a leader in an unrelated one.
New watches then end at once. The client still does not move there, and goes on if its own cluster returns.

A relay in that place serves nobody until it is restarted, as its log says. To its clients that is an outage, and [their watches wait](../stranded-relay.md).

**Cost.** The error's text now says "restored or replaced". A client most of whose endpoints are a stranger's loses its watches in an outage of 10 s.

**Test.** `client.TestAWatchEndsWhenItsClusterIsReplaced` and `TestAClientWhoseClusterIsReplacedWaitsForItsOwn` fail without the fix. `TestStrayEndpointsEndNoWatch` holds the other side.
