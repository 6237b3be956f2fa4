# B2302: one old disk of three answered from the past

**Found by** an independent test of the limits that the manual admitted, on real processes.

**How it showed.** One member founded a cluster, its disk was copied, and the cluster grew to three. That member rebooted on the copy, cut off. After 3 s it answered a linearizable read with the old value, took a put, and granted a held lock. It did so even with `--initial-cluster-state existing`.

**Cause.** A sole voter with no record listened for 3.25 s, and then elected itself. [B1630](b1630-calls-after-a-reboot.md) had named the complete fix, and declined it because a cluster of one must reboot unattended. It missed that such a cluster need not also be able to grow with the same flags.

**Fix.** A sole voter takes a second only once it runs with `existing`, and with that flag it does not go on after a reboot. The same fault with two, three and four former voters is closed by [the same rule](../outgrowing.md).

**Cost.** One restart before a cluster of one grows. Two voters wait for an operator after both have rebooted.

**Tests.** `steadyhand.TestASoleFounderGrowsOnlyWithFlagsThatStopItsOldDisk`, `sim.TestNoFormerVotersGoOnOnceTheyAreAMinority`, `sim.TestFewVotersWaitAfterARebootOnlyIfTheyMayHaveGrown` and `sim.TestAClusterThatHasGrownIsFinalizedOnlyWithFlagsThatAllowIt`.
