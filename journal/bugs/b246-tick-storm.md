# B246: sparing leases under saturation kept the replicas saturated

**Found by** an independent test of a fix for [B57](b57-starved-overload.md), which caused it.

**How it showed.** With a quarter of a core each and one lease abandoned each second, the log still grew by 440 to 650 entries a second, 30 s after a burst. It had been 21.

**Cause.** Leases that were being spared counted as a backlog of expiries, for which the leader ticks every millisecond.

**Fix.** It does not while most replicas are saturated. That left a tick every 10 ms, which a further test found enough to keep replicas of a fifth of a core saturated. So only leases that are past their sparing now hasten a tick.

**Cost.** A real backlog clears more slowly under saturation. Replicas so small that they use up their quotas when idle always end leases 5 s late.

**Test.** `replica.TestLeasesThatAreSparedForSaturationCauseNoStormOfTicks`, which fails without the fix.
