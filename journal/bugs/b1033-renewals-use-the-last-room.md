# B1033: with no room even for an increment, renewals and ticks use up the rest

**Found by** an independent attempt to break the fix of [B920](b920-refused-puts-fill-disk.md). It is **still open**.

**How it showed.** Another program left 6 to 7 MiB on each disk. With 40,000 leases and 13,200 renewals a second, no renewal or delete was answered after 75 to 90 s, in both runs. With 10 MiB it held for the 180 s that were tried.

**Cause.** Only a checkpoint frees the log, and each holds all the leases and sessions. With room for less than two copies of those, none is written. Renewals and ticks have no ration.

**Fix.** None. No rule can make finite room last while the log must go on. Rationing renewals would end live leases. Stopping ticks and renewals early, to keep the last room for a delete, has to count as an outage on the lease clock. That was not built.

Free some room, or restart the replicas and delete. A start frees the unused ends of the log's segments.

**Test.** `sim.TestTimeAloneNeverFillsDisksThatHaveNoRoomForTheLeases` is expected to fail.
