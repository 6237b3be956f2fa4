# B922: kills amid an election voided the records

**Found by** an independent test of replication, on real processes.

**How it showed.** Three restarted processes were killed again during their election. Two came back with their disks and records, and waited for the third.

**Cause.** A replica that had not yet heard of its peers' resumption began a unanimous election. Its floor refuted each record until that member had an entry of the new term.

**Fix.** Reports say whether a run can vouch, and no unanimous election begins while a quorum can. A voter sets the floor only as its vote leaves ([the rules](../resume.md#progress)).
The same mistake was in rejoin entries: each one raised the floor of a run that the first could confirm. Now only the first does.

**Cost.** None was seen. Where a majority has rebooted the election is needed, and those who vote in it have no usable record until they have caught up with its leader.

**Tests.** `sim.TestProcessesThatAreKilledAmidTheirElectionStillResume` and `sim.TestSeedsWithRestarts`, which fail without the fix, and `model.TestARestartedMajorityNeverWaits`.

**An independent attempt to break it** ran random faults 13 times, on new, upgraded and mixed clusters. No bare majority waited.
