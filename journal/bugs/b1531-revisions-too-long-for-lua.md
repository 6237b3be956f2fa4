# B1531: after a recovery, Lua cannot hold the revisions

**How it showed.** A restore or an `accept-risk` jumps to the clock, which has 16 digits. Lua writes 14, so APISIX's watch is [refused](b905-rounded-revision.md), and it sees no more changes. A restore had an exact bump, and `accept-risk` had none.

## No default of 14 digits is safe

A recovery knows its state and its clock. It does not know what other histories began from that state, or from a later one. Call the revision at which it begins f(state, t). It is safe if that is above every revision of every earlier history:
otherwise a fencing token falls, and a resumed watch waits for a revision that lies ahead, and misses all before it.

1. **Released programs have already jumped to 16 digits.** Take any file that `dd9a6d4a` can restore. In one past nobody restored it. In another, that release restored it yesterday, and clients saw revisions above 1.7 x 10^15.
   Today's restore has the same file and the same clock in both, so it begins at the same revision, which must have 16 digits.
2. **A newer format does not help.** A file that only this program reads may still be of a cluster that has since had an `accept-risk` on empty folders. That has no state, and so cannot know that its cluster is not one of those in 1. It must jump long, and then so must the file's restore.
3. **Even alone, 14 digits run out.** A history that begins at t may gain r revisions a second, so f(state, u) is at least f(state, t) + r(u - t) for every later u. 10^14 revisions then last 10.6 years at 300,000 a second, and 5.3 at twice that.

The first two concern order. Two scales that far apart would never give out one number twice, but the later history would lie below the earlier. The third holds even if only reuse counts.
[The short jump of a move](b1501-move-reuses-revisions.md#what-it-cannot-do) accepts both limits, and says so. The default jump of a recovery therefore stays. Only the operator can know that no longer history exists.

## The exact bump

`accept-risk --keep-revisions --bump-revision N` is the restore's pair of flags. The bump travels in reports beside the acceptance. The candidate takes the largest among the acceptances that hold, or the clock if any asks for that.
It logs the bump only in the epoch that its own campaign began, and only at cluster version 4, so no older program applies such an entry.

Nothing is stored until then. If that leader stops before its first entry commits, the next jumps to the clock. Keeping the bump with each vote would close that gap of milliseconds, at the price of a new record on disk. Falling back is always safe.

**Test.** `steadyhand.TestAcceptRiskMakesAnExactBump`.
