# B863: a call that was half sent, or half answered, waited for a starved replica to close its connections

**Found by** `caches` with etcd's client at `fda72664`, on a quiet 32-core machine. One call timed out, from the second in which the leader was starved. That call was not traced.

**How it showed.** Two earlier runs on an overloaded machine had recorded each attempt of their slow calls. In one the slowest on record was a put of 32 KB from just before the fault, which was bounced after 3.3 s.
In the other such a put timed out, and so did a list whose response had begun after 0.3 s.

**Cause**, by reading. A starved replica stops reading from those whom it has sent away, and takes them up again [64 at a time](b230-starved-replica-fails-calls.md). Closing them all took ten seconds or more.
A request of over 20 KiB needs a round trip for more window, and so may a large response. Their calls were named as read, so gRPC did not repeat them.

**Fix.** A call that has only partly arrived is bounced with the goodbye. A connection with an unsent response is still read.

**Tests.** `h2.TestAbandoningEndsTheCallsThatHavePartlyArrived` and `TestAnAbandonedClientWhoseAnswerNeedsMoreWindowIsReadBeforeThoseWhoLeft` fail without the fix.
