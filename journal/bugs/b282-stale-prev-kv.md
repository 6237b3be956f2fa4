# B282: a delete event could carry a previous value that a large deletion had already removed

**Found by** a long run of `watch.TestWatchersGetEveryEventOrACancellation`, which failed once in some thousands of cases. An independent test then showed it on real processes: at a21ef85 in 6 of 6 rounds, and with the fix in 0 of 6.

**How it showed.** A range was deleted in slices. Before its markers were written, one transaction put a key of that range and deleted it again. That delete event's `prev_kv` was the value from before the range's deletion, where there should be none.

**Cause.** The previous value is the newest record from before the revision, unless that is a deletion's marker. The marker was not there yet. A put that creates its key was already known to have none, but not a later change in the same revision.

**Fix.** No change has a previous value if its revision began by creating the key. Only events are affected, and not the state.

**Cost.** None.

**Test.** `watch.TestAKeyThatIsPutAndDeletedAtOnceHasNoPreviousValueFromBeforeAnUnwrittenDeletion`, which fails without the fix.
