# B2401: a flood of slow disks whose rate is not stated changes the leader (open)

**Who found it.** The simulator, while [writers were being slowed for checkpoints](../write-rate.md). A second reader of the tests saw that the case had been taken out of its test.

**How it shows.** Five replicas have disks of 25 MB/s and no `--disk-mb-per-second`, and one client writes as fast as it can. No call failed and no lease was lost, but the leader changed 13 times in 240 s. The other clients' p99 is 100 to 300 ms in such floods.

On disks of 45 MB/s the slowest call of another client took 1.1, 2.3 and 3.2 s with three seeds of six, and under 0.7 s with the others. The test's own seed passed until later changes to catching up and to the client, and is now expected to fail.

**Cause.** A rate that is not stated is found by filling the disk's queue. Each time, the leader's syncs were slower than its peers', which is what a slow disk looks like.

**Not tried:** any fix. Stating the rate avoids it.

**Test.** `scenario.TestAFloodOfSlowDisksWhoseRateIsNotStatedKeepsItsLeader` is expected to fail.
