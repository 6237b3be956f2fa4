# B1960: a log whose end had just been replaced was taken for an old copy

**Found by** seed 282 of `TestSeedsWithRestarts`, once an unrelated change had altered its course. `dd9a6d4a` has the same rule.

**How it showed.** A replica's log hung in term 7, with entries up to 166 that were never committed. It copied a peer's state, of index 161 and term 9, and that reached its disk. Terms 10 and 11 were queued behind the hung write when it was killed.
Its machine's record said 166, and the disk had 161, so it said that its folder was an older copy, and could not resume. Two others then died before it had been confirmed, and the remaining three waited. No answer was wrong.

**Cause.** The record excuses a shorter log whose last entry is of a new leader. It asked that this be the *last* term queued, but the disk may be anywhere between what was synced and what was queued.

**Fix.** The last entry's term may be any from the synced term to the queued one, if it is later than the recorded entry's.

**Why it holds.** No older copy can end so. Its term is at most the synced one, and within one term a leader's own entries are never replaced by earlier ones. And a log that has an entry of a leader has all that was committed before that leader's term.

**What remains.** A leader of the synced term may replace the end with entries of *earlier* terms. If the process ends just then, the disk looks like a copy from before an opposite replacement, as in figure 8 of Raft's paper. It still counts as old, which costs time and nothing else. That was later fixed, as [B2433](b2433-end-replaced-by-earlier-entries.md).

**Test.** `rejoin.TestALogWhoseEndALaterLeaderReplacedHasNotGoneBack` fails without the fix.
