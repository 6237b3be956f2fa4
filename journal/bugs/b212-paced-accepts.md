# B212: a busy replica left new connections, and /livez, unanswered

**Found by** an independent test of the fix for [B57](b57-starved-overload.md), which caused it.

**How it showed.** Three busy replicas of 0.2 core, and 400 new HTTP connections a second at one. Of 101 probes of `/livez`, 16 to 83 had no answer in 3 s. Before that fix, all had one.

**Cause.** A replica that was swamped, or had used up its quota, accepted only 1,000 connections a second for each core of the quota. Probes waited in the kernel behind the rest.

**Fix.** The pacing is gone. It also applied to a single starved replica, whose clients have better ones to go to, and so did reading less from each gRPC connection.
A replica with a smaller quota than a quorum's no longer does that.

**Cost.** A crowd of new connections can again take a starved replica's processor time. B57's journal file has the leases lost since.

**Test.** `node.TestConnectionsWaitOnlyWhileAQuotaIsUsedUp` required the pacing, and went with it. `steadyhand.TestAReplicaThatHasUsedUpItsQuotaStillAcceptsProbes` shows a replica a tiny quota that nothing enforces, and fails with the pacing put back. It needs a mount namespace.
`poll.TestASlowPollerTakesLessFromEachSocket` now also shows that a poller reads no less unless it is told to.
