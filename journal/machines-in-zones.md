# Separate machines in three zones

**The question.** Does the promise hold with real kernels, disks and links? One machine cannot say. There the five replicas share a kernel, a clock and a page cache,
their packets never leave memory, and a pause of the host stops them all together. At `db2dd87`, [9 recoveries of 36 missed the 5 s](noisy-machines.md) on separate machines, and none on one.
Replication, catch-up and checkpoints have been redesigned since, and [pass on one machine](zones-and-peak-measured.md).

**The smallest cluster that answers it** has five replicas of 6 cores, since one used up to 4 before, and a generator of 8 cores in each zone, since 16 cores in all were 82 to 95% busy.
The replicas are taken as they come, with default flags and capped disks, at 60,000 commands a second. They get the three faults on the leader and on a pair, the loss of the leader's zone, and a power cut of all.
