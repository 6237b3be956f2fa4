# B2541: a long message that was never acknowledged stopped its follower's writes

**Found by** a fresh seed of the whole-node tests, 793054777173: one in about 230. Some of the leader's connections were stalled in one direction, and a put by the Go client failed after 10 s although a majority was sound.

**Cause.** A message of 32 KiB or more goes in parts, and the receiver acknowledges each on the same connection. That is the only traffic in that direction. It was stalled, so the first write of 80 KB waited for ever, and every later batch was held behind it.
Probes and reports may pass a long message, so every replica found the link sound. Three followers in turn stopped answering writes. This is [B1641](b1640-leader-that-gives-nothing.md#open-b1641)'s symptom, of which no cause was known. A leader's appends could be held in the same way.

On a plain network the receiver's `TCP_USER_TIMEOUT` ends such a connection. It does not behind a proxy that has hung in one direction, or off Linux. The wait was missing from [the inventory](../every-wait.md).

**Fix.** The sender gives the connection up once no part has been acknowledged for `stuckTimeout` and a round trip, as it does for TCP's own acknowledgements.

**Option not taken.** To send the rest unpaced would lose no message. But it keeps a connection that is half dead, and the burst could mark a narrow path as wide for good.

**Cost.** A peer that is paused for over 3 s in the middle of a long message gets a new connection, and that message is sent again.

**Test.** `wholenode.TestALongWriteThatIsNeverAcknowledgedStopsNoFollower`. Without the fix every put timed out, in 10 runs of 10.
