# B1050: a watch from now showed its client's earlier write

**Found by** the check of [B750](b750-behind-its-own-write.md), which left it untraced: 4 watches of 9,700.

**How it showed.** etcd's client wrote a key through its only endpoint, watched it from now, and was shown that write. A follower with a hung disk, beside two that were 2 ms late, did so for 216 watches of 8,551. A relay did for 107 of 3,332.

**Cause.** "Now" was the revision of whichever replica created the watch. B750 mended that only for a watch that the lagging replica created itself. One that was forwarded, moved before its creation, or made at a relay
could begin at a replica a moment behind the one that had answered the write.

**Fix.** The creation carries a floor (`api.SetFloor`): the highest revision that its replica or relay has shown any client. A replica that has not reached it sends no event up to it. That replaces B750's second floor, and its comparison with the published revision.
A relay forgot its floor whenever it made a new connection. The cluster may have been put back to copies of its folders, and a floor from before would hide events. [B1400](b1400-relays-floor.md) replaced that rule.

**Cost.** A few bytes in each creation. An older replica ignores the floor, and may show the write as before.

**Test.** `forward.TestAWatchFromNowBeginsAfterAnAnsweredWriteAtWhicheverSourceCreatesIt` fails without the fix. `feeds.TestAWatchFromNowBeginsAfterWhatAnotherReplicaHasAnswered` is for relays, and
`TestAWatchFromNowMissesNothingOfAClusterThatWasPutBack` guards the exception. The same real runs then had none of 8,436 and none of 6,893, and no watch missed the next write.
