# B928 and B929: the chart's update could stop two pods, or leave clients with no address

**Found by** a review of assumptions about other software.

**How it showed.** With Kubernetes 1.34.3's API server and controller manager, and pods that were only marked as ready: with replica 0 of three unready, `helm upgrade` had replica 2 replaced at once (B928).
B929 was only read: relays were replaced 15 s apart, and Kubernetes' manual says that its name server caches for 30.

**Cause.** With `Parallel`, the controller's usual loop looks only at the pods that it has already updated. The loop that counts every unavailable pod is behind `MaxUnavailableStatefulSet`,
which its source has on by default from 1.37. The chart had been tried only there.

**Fix.** Before 1.37 the chart says `OnDelete`, and `packaging/chart/roll` evicts the outdated pods, so the disruption budget applies. `OrderedReady` cannot found a cluster, and a `kubeVersion` would refuse most clusters.
Pods of both kinds are now 60 s apart: 30 for the cache, 20 for a call to the old address, and some slack.

On 1.34.3 the same upgrade then replaced no replica. Once replica 0 was ready, `roll` replaced pods one at a time, about a minute apart. It was interrupted once and run again, and the trial ended after four pods of five.
No name server was run.

**Cost.** One more command before 1.37, and an update of five replicas takes five minutes.

**Test.** `packaging.TestOnlyAControllerThatWaitsForEveryPodRollsAnUpdate` fails without the fix.
