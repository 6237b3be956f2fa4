# B226: `/readyz` passed while calls were still turned away

**Found by** scripts for other bugs, whose setting up failed now and then.

**How it showed.** A new member's `/readyz` gave 200, and the next call got 503, "there is no connection available". That was in 3 of 50 growths from one member to three, against 0 of 25 at `db2dd87`.

**Cause.** The gRPC server stops shedding clients up to 20 ms after the replica has caught up. The log's announcement waited for that, but the probes did not.

**Fix.** A probe waits for the announcement, and fails if that takes over a second.

**Cost.** A probe may take 20 ms longer, just as a replica becomes ready.

**Test.** `node.TestProbesDoNotPassWhileCallsAreStillTurnedAway` and `TestReadyzFailsWhileCallsAreStillTurnedAway`, which fails without the fix.
