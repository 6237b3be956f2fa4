# B14: a backup of the wrong cluster

**Found by** an independent test of the operator's tools.

**How it showed.** One of three endpoints had passed to another cluster. `snapshot save` saved that one, and exited with 0.

**Cause.** It took the follower that had applied the most, without comparing clusters as `status` and `accept-risk` do.

**Fix.** It refuses mixed answers. The `member` commands had the same gap, and refuse them too. The comparison now includes the
history's name, since two clusters that were founded with the same flags have the same ID. If only the stranger answers, there is nothing to compare it with.

**Cost.** A `member` command with several endpoints first asks them all, for up to a fifth of its timeout.

**Test.** `TestCommandsRefuseTheEndpointsOfTwoClusters`.
