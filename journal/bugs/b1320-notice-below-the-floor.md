# B1320: a new relay before old replicas sent a progress notice that went back

**Found by** an independent test of rolling upgrades. The fix for [B1050](b1050-watch-before-own-write.md) caused it.

**How it showed.** About 1% of watches from now were created at one revision, and then had a notice of an earlier one. A client that resumed there was shown events from before its watch.

**Cause.** The relay announces its floor as the watch's revision. A replica of `cae2f07e` ignores the floor, and its answer to a progress request was passed on as it was.

**Fix.** The relay asks again until the answer has reached the floors of the stream's watches. Raising the revision instead would speak for events that an older watch has yet to get.

**Cost.** One request a round trip while such a replica lags.

**Test.** `feeds.TestNoNoticeComesFromBelowAFloorThatTheReplicaIgnores` fails without the fix.
