# B24: a watch from "now" showed its caller's earlier put

**Found by** an independent test of suspected bugs.

**How it showed.** Goroutines shared a client, and each put a key and then watched it. About one watch in a thousand showed that put.

**Cause.** The client starts such a watch after the last revision that it has seen, since its replica may lag. It kept the
revision of the latest result, and results come in any order.

**Fix.** It keeps the highest, and takes none from a history that it has left.

**Still open.** It forgets that revision whenever it has no connection left, in case the cluster has gone back. Keeping it was tried, and was worse: [B143](b143-watch-after-rollback.md).
What is left to try is to check the kept revision with a linearizable read.

**Cost.** None.

**Test.** `TestAWatchFromNowIsLaterThanEveryResult`. `TestAWatchFromNowIsLaterThanResultsOnLostConnections` is expected to fail.
