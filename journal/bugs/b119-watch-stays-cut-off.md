# B119: a watch that was ahead of a cut-off replica stayed there

**Found by** an independent test of the fix for [B67](b67-blip-ends-watches.md), which caused it.

**How it showed.** etcd's Go client listed at a healthy replica, and watched from the next revision at one that was cut off. 12 of 30 watches, and 13 of 30 `Mutex.Lock` calls, waited out the whole partition.

**Cause.** A stream moves only behind a progress notice, and there is none while a watch starts after the replica's revision.

**Fix.** A stream that is leaving, and has such a watch, gives each of its other watches a notice of its own, and ends. So does one that ends because the replica must copy state.

**Cost.** None.

**Test.** `watch.TestAStreamThatIsLeavingDoesNotWaitForAWatchThatIsAhead`.
