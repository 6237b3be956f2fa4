# B2540: a renewal that took the client's bypass counted twice

**Found by** a fresh seed of the whole-node tests in CI, 309662952483. The checker saw the key of a 2 s lease 4.7 s after its last renewal, with a healthy quorum.

**Wrong guess.** That the leader's ticks had stopped. They had not, and no tick carried a lag. The lease ended 3 s after a stall was mended, which is its TTL and the usual slack. So something had renewed it at that moment.

**Cause.** Its last renewal had taken 625 ms, which is when the Go client sends a late renewal round its clogged links. That bypass is a second router, and gave its copy a session and a number of its own.
The first copies arrived 1.9 s later with another stamp, and counted as a new renewal. Promise 6 says that a delayed duplicate adds nothing. A dead holder's lock could be kept for as long as a copy was held up, up to a second TTL.

**Fix.** The bypass sends the call's own stamp. A call that has not been sent at all gets its identity then. The copy has no born, so it opens no session, and if it must be logged as a command the frontend lends it one.
The other senders of second copies were read for the same mistake: a relay's bypass, a replica that forwards, hedges and retries all keep the stamp.

**Cost.** None.

**Test.** `wholenode.TestARenewalThatTookTheBypassCountsOnce`, for the Go client and a sidecar. Without the fix the client's case failed in 12 runs of 12.
