# B24: a watch from "now" showed its caller's earlier put

**Found by** an independent test of suspected bugs.

**How it showed.** Goroutines shared a client, and each put a key and then watched it. About one watch in a thousand showed that put.

**Cause.** The client starts such a watch after the last revision that it has seen, since its replica may lag. It kept the
revision of the latest result, and results come in any order. It also forgot that revision whenever it had no connection left, in case the cluster had gone back.

**Fix.** It keeps the highest revision of its history, whatever becomes of its connections. Believing that blindly was tried, and lost events ([B143](b143-watch-after-rollback.md)).
So if a replica creates the watch at an earlier revision, the client makes a linearizable read before `Watch` returns, and starts after the lower of the two.

That mends another case of B143's kind. A client of a relay keeps its connection while the cluster is put back, so it never forgot its revision, and its new watches missed events.

On real processes, a watch at a follower that was cut off for a moment showed the earlier put 5 times in 5 before, and never after. Through a relay, after a rollback, a watch got 0 of 20 events before, and all after.

**Cost.** One read for a watch from "now" whose replica is behind the client's results. Only such a watch waits for a quorum.

**Test.** `client.TestAWatchFromNowIsLaterThanResultsOnLostConnections` and `TestAWatchMissesNothingIfTheClusterGoesBackUnseen` fail without the fix. See also `TestAWatchFromNowIsLaterThanEveryResult` and
`TestOnlyAWatchAtAReplicaThatIsBehindWaitsForARead`.

The fake replicas of the first and third now answer a read with the revision that the client was given, as a cluster that only lags would. Before, the first had the very inputs of
`TestAWatchMissesNothingAfterTheClusterHasGoneBack`, and wanted the opposite. What they check is the same.
