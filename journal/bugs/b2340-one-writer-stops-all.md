# B2340: one writer stopped the cluster, and everyone's leases were lost

**Found by** an independent test of a replica at its limits.

**How it showed.** Three replicas held 600 MB on disks of 4,000 MiB and 50 MB/s. One client overwrote keys with 16 puts open. After a minute no write or renewal was answered for 13 s, and all 20 leases of 8 s were lost. `status` had been healthy.

**Cause.** Nothing slowed writes so that a checkpoint could end. Every replica ran out of room at the same moment, and then took no entry until its base was written.

**Fix.** [The writers are held to the rate at which a quorum's checkpoints end](../write-rate.md), fairly by bytes, and the last of the room is kept for renewals. On the same real replicas the longest gap between small writes was then 0.1 s, or 0.3 s with no rate stated, and no call failed.

**Cost.** A flood's own mean rate fell by up to a quarter in the simulator. With a stated rate, writes no longer take the disk's last sixth.

**Tests.** `scenario.TestOneHeavyWriterIsSlowedAndStopsNobody`, `scenario.TestAMinorityOfSlowDisksSlowsNoWriter`, `wholenode.TestAHeavyWriterStopsNobodyElse`, and those of package `writerate`.
