# B218: during a stall, `TimeToLive` promised seconds that the lease did not get

**Found by** an independent test of the fix for [B154](b154-slow-lease-clock.md), which caused it.

**How it showed.** While the disks hung for 4.5 s, `TimeToLive` said that a lease had 17 s left. Its key was deleted 14.5 s after the question.

**Cause.** `TimeToLive` goes by the applied clock, with slack for one tick on its way. The fix let the leader log up to 5 s of ticks that had not committed.

**Fix.** The fix for B154 is undone, so one tick is on its way at a time.

**Cost.** B154 was open again, until [renewals became sets](../lease-sets.md).

**Test.** `sim.TestALeaseLastsAsLongAsTimeToLiveSaysDuringAStall`. With the fix for B154 it is told 20 s, and the lease lasts 17 s.
