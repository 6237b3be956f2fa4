# B107: after a long cut-off, new writes were "too old to be retried"

**Found by** an independent test of the core.

**How it showed.** A follower was cut off for 330 s. As its link healed, 25 of 60 plain puts through it failed with "an earlier attempt may have been applied", though there had been none.

**Cause.** A write with no identity is lent one, and was dated by the door's own applied index. That was older than a session which the cluster had since forgotten.

**Fix.** It is dated when it is first forwarded, by the leader's reported index if that is later.

That left a follower that wakes from a long pause, and takes the old reports in its sockets for fresh ones: a test of the Go client saw 86 of 200 puts fail. So a door now also sends a lent write again with a later date, up to five times, when it has seen that no copy ran (as in [B65](b65-session-flood.md)). A door that has replaced its state by a copy cannot know that, so one that was long away holds writes until it is up to date ([B192](b192-woken-door.md)).

**Cost.** Such a write crosses the log twice.

**Test.** `sim.TestAWriteThroughAReplicaThatWasLongCutOffIsNotTooOld`, `sim.TestAWriteThroughAReplicaThatWasLongPausedIsNotTooOld`.
