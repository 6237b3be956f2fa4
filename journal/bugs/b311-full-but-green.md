# B311: a full store showed 17% used

**Cause.** Three limits refuse growth, and only the quota had a gauge. Small keys are mostly overhead, so memory ran out first. A follower also showed its own flags, where the leader's apply.

**Fix.** `Replica.space` measures all three, and the metrics, Status, the alerts and the log all read that.

etcd's tools know one size and one quota. Showing the fullest limit's own pair would make the quota jump between limits, and lowering the quota to fit a true size gives zero for a store full of leases.
So the quota is the lowest limit, and the size is scaled to the fullest. The size in use stays equal to it, or operators would defragment for ever.

**Tests.** `steadyhand.TestAFullStoreSaysSo`, `sim.TestEveryReplicaShowsThatTheDisksAreFull`.
