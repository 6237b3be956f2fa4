# B298: a side link that cannot be dialled stalls a relay's range reads again and again

**Found by** an independent test of the second fix for [B271](b271-side-link-stuck.md), which caused it.

**How it showed.** New connections from a relay to one replica were dropped, while its main link stayed up. Range reads stalled for 2.5 s about every 5 s. Earlier versions stalled once, and then avoided that replica.

**Cause.** A side link that was never heard is closed alone, so the replica stays preferred, and reads are queued on the next one before it is connected.

**Fix.** Reads wait only for a link's first side link, and for three times the link's patience: 300 ms and twelve round trips. Any later one is used only once it has been heard from.
Never waiting would have put the first huge read in front of writes. Dialling ahead of need would have given every relay a second connection whose failure closes the first.

**Test.** `relay.TestARangeReadDoesNotWaitForASideLinkThatHasFailedBefore` and `relay.TestARangeReadWaitsForTheFirstSideLinkOnlyAsLongAsTheLinkWarrants`.
