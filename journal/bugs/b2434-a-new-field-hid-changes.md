# B2434: a new field of the log's entries hid changes of members

**Found by** two of 750 fresh seeds, one with restarts and one with upgrades. No release had it.

**How it showed.** One of one or two voters restarted with a change still to apply, was shown the new roster, and marked its sound disk as old. Worse could have followed: the same search keeps a replica from campaigning by an outdated roster.

**Cause.** The log is searched for changes by each entry's first bytes. The fix of [B2310](b2310-a-time-gave-an-older-state.md) gave every entry a field whose number was below the change's, so it came first. Nothing said that the order matters.

**Fix.** The field has a higher number, and the definition says why.

**Cost.** One byte in each entry.

**Test.** `memlog.TestNoFieldThatCanGoWithAChangeComesBeforeIt`.
