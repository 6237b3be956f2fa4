# B118: a member that lost its disk at the upgrade was never let back

**Found by** an independent test of the fix for [B6](b06-other-cluster.md), which caused it.

**How it showed.** An added member's flags named only members that had since gone. It started the new program on an empty disk and ignored the others' calls, and they waited for it.

**Cause.** The older roster does not record the flags that a member has run with, and only a leader can add them.

**Fix.** While a caller's roster records no flags and no token at all, it is enough that it asks for this replica's name and address.

**Cost.** Until an upgraded cluster first has a leader, it can take an empty replica that has a member's name and address, as it could before B6. Once it has gone on without
the member, that one's `--initial-cluster` must name a present member, and its log says so.

**Test.** `node.TestAMemberThatLosesItsDiskAtTheUpgradeIsCalledBack`, which fails without the fix.
