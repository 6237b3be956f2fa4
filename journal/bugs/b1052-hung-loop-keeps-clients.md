# B1052: a replica whose consensus loop hung kept etcd's clients

**Found by** a run for [B944](b944-late-only-to-clients.md) on a crowded machine, in which one replica fell silent while it still answered for its status. Why it did was not found, and it did not recur. A build with a planted stall gave the same picture.

**How it showed.** With a follower's loop stopped for 14 s, 559 of about 7,200 calls timed out, 6 of 20 leases of 5 s were lost, and events were 14 s late.

**Cause.** The stance came from the replica's status, which only that loop publishes. The peers' verdict was heard outside the loop, but acted on only if timers were late too.

**Fix.** A replica that a quorum has convicted, and whose loop has shown no sign of life for a second while its timers were on time, treats its clients as one that is cut off does.
In the same run 3 puts timed out, no lease was lost, and events were at most 1.9 s late.

**Cost.** A client with no other endpoint has its calls bounced meanwhile, where they would have waited. Writes that the loop had taken still wait for it.

**A stuck state loop,** which [an earlier check](../check-of-the-stages.md) left, was mended by forwarding. The same stall planted there failed no call and lost no lease, and events were at most 0.9 s late.

**Test.** `node.TestAReplicaWhoseLoopHangsPassesItsClientsOn`.
