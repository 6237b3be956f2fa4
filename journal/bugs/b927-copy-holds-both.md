# B927: a follower that caught up held old and new values at once

**Found by** an independent test of the state and its storage.

**How it showed.** While a follower was down, each value moved to a new name and left a note, which was later deleted. With a budget of 1,536 MiB, the follower took 1,643 and 1,686 MiB to catch up.

**Cause.** An export skips compacted versions. Here those were the notes, which had freed the values. The receiver kept each old value until its key's deletion came, after all the new keys.

**Fix.** A receiver that passes its share of memory asks again with an overtaken cursor (`store.WithLists`). The donor then lists the records that are still needed, and the others go. Older donors do that too.
The lists go round up to four times as fast as they did, so that many small keys cannot put off the large ones for long.
Lists in every copy would have been simpler. But they end with a list of every record, which would make a short absence cost time in proportion to the whole state.

**Cost.** Such a copy wastes one window of pieces. The case now takes 935 MiB, in one run. The faster lists were not timed.

**Left.** A replica's own increments skip versions in the same way, and have no lists. A start can so hold one increment more than the state, while its queues are empty.

**Test.** `sim.TestACopyDoesNotHoldOldAndNewValuesAtOnce` holds twice the data without the fix.
