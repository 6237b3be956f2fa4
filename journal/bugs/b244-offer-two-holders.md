# B244: a fix let two clients hold one lock, and was undone

**Found by** an independent test of a fix for [B215](b215-delayed-lock-request.md), which caused it.

**How it showed.** Two overlapping Lock calls with one lease timed out. Their caller then took the lock with `concurrency.Mutex` and the same lease, and half a second later its key was deleted, in 10 runs of 10.

**Cause.** The fix withdrew a failed call's key 0.5 s after the call had ended.

**Fix.** It was undone before any release.

**Cost.** B215 was open again, until it was narrowed in another way.

**Test.** None, since the code is gone.
