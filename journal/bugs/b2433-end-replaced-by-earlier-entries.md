# B2433: a sound disk was taken for an old one, if its end had been replaced by earlier entries

**Found by** the fix of [B1960](b1960-replaced-log-taken-for-an-old-disk.md), which left it. It has not been seen on real processes.

**How it shows.** A leader replaces the end of a follower's log with entries of earlier terms. The follower is killed after the write, and before it has stored its record. Its disk then lacks the recorded entry, so it counts as old, and cannot resume. No answer is wrong.

**Cause.** The record was judged by terms alone, and did not say that a replacement was under way. So this looked like a copy from before the opposite replacement.

**Fix.** Before such a write is queued, the record is stored with the last entry that stays, in place of the last on the disk. It asks for no less than is promised: the replaced entries were never committed, and the new ones are acknowledged only after the sync, which stores the record again.
A second replacement before that sync withdraws the allowance, since it could bring the first one's entries back.

**Cost.** One more store of the record, in memory, for each replacement.

**Test.** `rejoin.TestALogWhoseEndIsBeingReplacedByEarlierEntriesHasNotGoneBack`.
