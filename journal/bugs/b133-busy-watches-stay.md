# B133: Busy watches stayed on a relay that was cut off

**Found by** an independent test of the fix for B72.

**How it showed.** A relay was cut off beside one follower while keys were being written. After 18 s, 14 of 40 clients' watches had not moved to the other relay.

**Cause.** A stream is sent elsewhere behind an answer to a progress request. A follower that is behind the watch's place gives none.

**Fix.** A relay that reaches no leader ends such a stream itself, with its own notice of each watch's place, once the place is 4 s old and a probe is unanswered. As before, that is only for clients that resume, or that have no watch yet.

**Cost.** None.

**Test.** `feeds.TestAStreamLeavesACutOffRelayWhoseVoterIsBehindIt`.
