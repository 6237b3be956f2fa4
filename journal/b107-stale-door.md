# B107: after a long cut-off, new writes were "too old to be retried"

**Found by** an independent test of the core.

**How it showed.** A follower was cut off for 330 s. As its link healed, 25 of 60 plain puts through it failed with "an earlier attempt may have been applied", though there had been none.

**Cause.** A write with no identity is lent one, and was dated by the door's own applied index. That was older than a session which the cluster had since forgotten.

**Fix.** It is dated when it is first forwarded, by the leader's reported index if that is later. A door that has had no report from the leader for a minute waits for the next.

**Cost.** None.

**Test.** `sim.TestAWriteThroughAReplicaThatWasLongCutOffIsNotTooOld`.
