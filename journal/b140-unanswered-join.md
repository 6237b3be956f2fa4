# B140: a Lock whose write ran, but timed out, left its key in the line

**Found by** reading the code that mended [B11](b11-late-join.md).

**How it showed.** In a test that lets a call's first write run and then reports a timeout, the call failed and its key held the lock. A replica gives that
answer when a write has not been applied within 7 s. It has not been shown with a real stall.

**Cause.** A call withdraws only the write whose revision it has been told.

**Fix.** In part. A call that brought no lease now revokes the one that it was granted, and keeps trying to for five minutes. That removes the key, or stops a write that has yet to run.

With the caller's own lease the bug is open. The unanswered write looks just like that of a retry, which may hold the lock by now, so to delete the key could give the lock to two.
Telling them apart needs a request identity for each such write. The key stays until the caller asks again, or its lease ends.

**Cost.** A call without a lease whose write times out may take as long again to fail.

**Test.** `steadyhand.TestALockCallWithoutALeaseWhoseWriteTimesOutLeavesNoKey`, which fails without the fix. `TestALockCallWithALeaseWhoseWriteTimesOutLeavesNoKey` is expected to fail.
