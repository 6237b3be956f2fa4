# B1537: `helm --wait` waited for nothing

**Cause.** Before Kubernetes 1.37 the chart's sets are updated `OnDelete`, and Helm passes such a set without looking at its pods. That was read, and not staged.

**Fix.** [The hook that ends the founding](b1504-one-id-two-histories.md) made an ordinary install wait until the cluster serves. An install with `founded=true`, over old volumes, had no hook, and now has that one too.

**Not changed.** An upgrade has no hook. Under `OnDelete` it replaces no pod, so the cluster's serving would say nothing of it, and `packaging/chart/roll` does the waiting.
A hook also runs without `--wait`, so it would fail the very upgrade that is meant to mend a stopped cluster.

**Later.** The install prints the relays' names, so a last hook now waits until one of those serves. It follows the marker of the founding, which relays that cannot be scheduled must not delay. `packaging.TestAnInstallWaitsForARelayToo` runs it.

**Test.** `packaging.TestAnInstallOverOldVolumesAlsoWaitsUntilTheClusterServes` renders the chart. Helm's part was not tried on an API server.
