# B2171: each step of a swap sent the members to every client at once

**Found by** reading what a change of the roster sets off, after [a swap had raised p99 to 400 ms](../standbys.md#at-full-size). No release had swaps.

**Cause.** A replica sends a notice to all its connections when the members change, and a member's vote counted as such a change. A swap makes two, tens of milliseconds apart.
With 3,000 clients that was 12,000 packets, each of which wakes a client to plan its connections again. It came just when two voters were slow, and none of it was urgent: clients call voters and standbys alike.

**Fix.** After a swap, the members go with each connection's next periodic notice, so within a second, and with no further packet.

**What stays.** An addition, a removal, a new address and a learner's promotion are still sent at once, since they change whom a client may call. Their cost to a large fleet has not been measured.

**Test.** `native.TestASwapOfVotesReachesEachClientInItsTurn` fails without the fix.
