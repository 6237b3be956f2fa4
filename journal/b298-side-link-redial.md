# B298: a side link that cannot be dialled stalls a relay's range reads again and again (open)

**Found by** an independent test of the second fix for [B271](b271-side-link-stuck.md), which caused it.

**How it showed.** New connections from a relay to one replica were dropped, while its main link stayed up. Range reads stalled for 2.5 s about every 5 s. Earlier versions stalled once, and then avoided that replica.

**Cause.** A side link that was never heard is closed alone, so the replica stays preferred, and reads are queued on the next one before it is connected.

**Why it is open.** Using a side link only after its first notice should mend it, but was not tried. The fix stays, since without it a hung member behind a load balancer failed puts too, and nearly every range read.

**Test.** `relay.TestARangeReadDoesNotWaitForASideLinkThatHasFailedBefore` is expected to fail.
