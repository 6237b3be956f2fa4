# B297: a fix had an observer miss a leader's values in silence, and was undone

**Found by** an independent test of a fix for [B270](b270-copy-ends-watches.md), which caused it.

**How it showed.** An `Observe` that began on an empty election got the values 0, 3 and 4 across a copy of the state, where 0 to 4 were proclaimed. Amid 1,000 large contenders and compactions it missed some with no fault.

**Cause.** Its watch stayed on every contender's key. Their events put it behind a compaction, and it then read only the present value.

**Fix.** It watches the leader's key alone again. That part of B270 is open again, but ends with an error.

**Test.** `etcdapi.TestAnObserverWatchesOnlyItsLeaderOnceThereIsOne`.
