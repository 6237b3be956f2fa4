# B940: a leader that slowed every write was kept, and called healthy

**Found by** an independent test of slow faults.

**How it showed.** The leader was 100 ms late, each way, to two followers. A third had syncs of 300 ms, or was dead. The median put went from 4 ms to 206, for as long as the fault lasted.

**Cause.** A verdict needs three accusers, and only two saw the delay. Nothing asked which links a commit had to cross.

**Fix.** [Slow links](../slow-links.md) are bypassed, and a leader that has no quorum without one hands over to a replica that has. On real replicas the median then stayed at 4 ms, under the one sound follower.
In the simulator, at 50,000 commands a second, p99 is back in 1.4 to 1.6 s on quiet, distant, busy and noisy machines. Before, it never was, and about 100,000 commands failed.

**Cost.** One change of leader, and what the detours cost. An independent attempt to break those found [one harm](b942-slow-way-to-leader.md), which is mended.

**Test.** `scenario.TestALeaderWhoseQuorumNeedsASlowLinkHandsOver` and `TestAFaultOnSomeLinksIsLeftBehind` fail without the fix. `replacement.TestOnlyTwoLeadersInARowHandOverForSlowLinks` bounds the changes.
