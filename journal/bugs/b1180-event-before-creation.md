# B1180: a relay showed an event from before its watch's creation

**Found by** an independent test of [B1050](b1050-watch-before-own-write.md)'s fix, which brought it: twice in 65,000 watches, at a new relay before a cluster in an upgrade.

**How it showed.** A watch from now was created at some revision, and then shown an event at or below it.

**Cause.** The relay reports the creation at its floor, and asks the replica to send nothing up to that. A replica of `cae2f07e` ignores the request.
The relay dropped a response whose events were all too old, but not one that also had newer ones. It also passed on the fragments of an old revision, and dropped only the last, so a client joined them to the next response.

**Fix.** The relay cuts the events up to the floor from each response. A replica that forwards does so through the same code, and the Go client already did.

**Cost.** The relay reads the revision of each response's first event, as well as that of its last.

**Test.** `feeds.TestAWatchFromNowShowsNoEventFromBelowAFloorThatItsReplicaIgnores`. Both of its cases fail without the fix.
