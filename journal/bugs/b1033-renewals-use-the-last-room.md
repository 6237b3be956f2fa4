# B1033: with no room even for an increment, renewals and ticks use up the rest

**Found by** an independent attempt to break the fix of [B920](b920-refused-puts-fill-disk.md). It is **still open**.

**How it showed.** Another program left 6 to 7 MiB on each disk. With 40,000 leases and 13,200 renewals a second, no renewal or delete was answered after 75 to 90 s, in both runs. With 10 MiB it held for the 180 s that were tried.

**Cause.** Only a checkpoint frees the log, and each holds all the leases and sessions. With room for less than two copies of those, none is written. Renewals and ticks have no ration.

**Fix.** None. No rule can make finite room last while the log must go on. Rationing renewals would end live leases. Stopping ticks and renewals early, to keep the last room for a delete, has to count as an outage on the lease clock. That was not built.

Free some room, or restart the replicas and delete. A start frees the unused ends of the log's segments.

**Test.** `sim.TestTimeAloneNeverFillsDisksThatHaveNoRoomForTheLeases` is expected to fail.

## A second attempt: room that is set aside beforehand

Only a checkpoint frees the log, and it needs room for the leases and for the changes since the last. So no rule helps once that room is gone, and it has to be taken first.

[The attempt](../data/b1033-reserve.patch) kept the next increment's size, and three times the small state, in a file. That counted as free, and was given up to the replica's own writes as they needed it. The test above then passed.

It did not hold on real processes. Three replicas had 150 MB and 40,000 leases on ext4, beside a program that took whatever came free, as one that fills a disk usually does.
A failed checkpoint hands its room back to the file system, where the other program got it first. One replica's room fell from 195 MB to 17 MB in 6 s, and it wrote no checkpoint in the 90 s after that.
Meanwhile every healthy replica had paid 85 MB, and a large one would pay up to 1 GiB. So it was not kept.

What is left to try: write checkpoints and segments only into files that are recycled, so that no room is ever handed back.

Stopping ticks and renewals early was thought through again. It would get the test's delete logged. But no base fits while the leases alone do not, so the delete would free nothing.
