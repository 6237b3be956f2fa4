# B24: a watch from "now" showed its caller's earlier put

**Found by** an independent test of suspected bugs.

**How it showed.** Goroutines shared a client, and each put a key and then watched it. About one watch in a thousand showed that put.

**Cause.** The client starts such a watch after the last revision that it has seen, since its replica may lag. It kept the
revision of the latest result, and results come in any order.

**Fix.** It keeps the highest, and takes none from a history that it has left.

A reading of the code then found that it forgot that revision whenever it had no connection left, in case the cluster had been restored.
It now forgets it only when the history changes, or if the replicas give the history no name.

**Cost.** None.

**Test.** `TestAWatchFromNowIsLaterThanEveryResult`, `TestAWatchFromNowIsLaterThanResultsOnLostConnections`.
