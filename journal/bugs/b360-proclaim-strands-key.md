# B360: a refused Proclaim kept a Campaign from withdrawing

**Found by** reading the fix of [B250](b250-mutex-adopts-key.md), and then shown on a real replica.

**How it showed.** A leader resigned, and campaigned again with the same lease. A Proclaim of its former leadership was refused, as it should be. The Campaign then gave up,
but its key stayed in line, where it would have come to lead with nobody behind it.

**Cause.** Proclaim's transaction names the key in a put, so the store took it for a client's mutex that adopts the key.

**Fix.** The transactions of Proclaim and Resign now say that they are the service's own.

**Test.** `steadyhand.TestACampaignThatGivesUpLeavesTheLineAfterARefusedProclaim`, which fails without the fix.
