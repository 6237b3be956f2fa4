# What is left

This lists what was tried and failed, and what has not been done or checked. [Known issues](../docs/known-issues.md) has the open bugs that have tests.

## Since 0.6.0

The fixes were made and checked on a machine that was several times overloaded. So each case on real processes ran once or twice. Only [the gate](one-clock.md) and [the floods, lone calls and memory](width-since-0.6.0.md) have been timed against 0.6.0.

### Not run yet

- The main job at full size: faults back to back, two alike, long writes on 12 GiB, the surge, the lab's `standbys`, a fleet that reconnects, and separate machines. The manual's figures for those are of 0.6.0. The healthy p99 of `standbys` now has a fixed limit of 28 ms, which its last runs would miss.
- Ten minutes of the main job archived to S3 and restored, and Amazon's own S3.
- A record of clients' requests, checked against every promise, on the fixed code. The last was of 0.6.0.
- The long search of seeds, and seeds that hold single messages back across restarts.
- kubeadm under the new rules for growth. The Java worker has still not been compiled.
- An independent test of B2305, B2307, B2345, B2346, B2352, B2353, B2360 to B2362, B2366 to B2368, the console's fixes, and the fixes of B2510 to B2517, B2520, B2530 and B2531. Likewise of B2480, B2482, B2540 to B2542, B2560, B2561, and the work on speed. B2482's argument is in no model.

### Tried, and not met

| What | Where it stands |
|---|---|
| The gate's median at 0.85 of 0.6.0's, and p99 at 0.75 | The median is 0.93 to 0.96. p99 is 0.35 on a quick host, and 0.93 on a slow one. Two runs of ten missed a recovery. [Overlapping syncs and fresh memory](one-clock.md#what-stands-in-the-way) come next. |
| Every ceiling within 5% of 0.6.0's | The medians are. But two floods of writes in five [were 28% slower](width-since-0.6.0.md#with-the-work-on-speed), perhaps held to a disk's rate that had not been learnt. No test shows that yet. The 13% of gets were not won back. |
| A fault of 12 s made up within 6 s | [Met on wide links.](catch-up-demand.md) At 1 Gbit/s two laggards took 6.5 to 7.5 s, and a second pair of faults 4 s later fails commands in the simulator. Fetching from several donors comes next (B2413). |
| A surge that fails no call | B1914 is open, and [is worse across zones](bugs/b1914-end-of-a-backlog-fails.md#against-060) than at 0.6.0. On a rationed disk the new pace fails about twice as many calls, but recovers sooner. One seed of four still needs 2.9 s, against 2. |
| Starved replicas keep their leases | B2041 is open. Two changes to the client only moved the failing seed. |
| No removed voters go on, and no client begins with a stranger | A fix was built for each of [B2430](bugs/b2430-former-voters-without-votes.md) and [B2420](bugs/b2420-stranger-behind-silent-endpoints.md), and each did more harm than its bug. |
| Three emptied founders of a large cluster | They cannot be told from a first start, so the growth to seven is refused until their flags are up to date. Cases that grow a cluster without that step no longer run as they are. |

### Not attempted

- B1164, B66, B233, B56, B1135, B1033, B1284, B1248 and B1249, which can cost a lease or stop writes, and the other older open bugs.
- Old backups still yield tokens.
- The trial of donors is not deleted. A backup must still outrun the history under puts with `ignore_value`.
- Parts of [B2385](bugs/b2385-chart-and-unit.md) and [B2386](bugs/b2386-documents-contradict.md).

### Leads from the tests of the fixes

- A slowed heavy writer's own deletes waited 7 to 10 s or failed, and with etcd's client so did its reads. `status` sometimes succeeded while a stated disk rate made puts fail.
- A named write that every replica refuses always has an unknown outcome, so a loop that retries those would never end.
- A frozen relay spares no lease that a relay behind it has renewed.
- Another cluster's refusal during an outage may end the archiver, whose reports also count against its user's rate.
- Two valid runs of the gate on 0.6.0 failed 177,878 and 609,899 commands, and were not traced.
- A standby's late report has a scripted test only at cluster version 4.
- One run of writes with JWTs hung after its faults had ended, and seven more did not.

### What the fixes cost

Each bug's file has its own. These are the largest.

- One import or export now leaves revisions that Lua can hold only until 2031 (B2471).
- Small clusters need more steps to be founded and grown, and two voters wait for an operator after both reboot (B2301, B2302). Three intact voters wait too, in one corner (B2514).
- A stated disk rate now limits clients' writes (B2340).

## At 0.6.0

These goals were missed then, and still stand unless the section above says otherwise. [The final check](final-check.md) found no lost write or wrong answer, and [the final measurements](final-measurements.md) have the runs.

### The largest

1. **On separate machines, commands fail.** All six runs did, up to 8% with large disks, on busy hosts. Catching up from a donor's disk [seems barely to outrun the log](where-the-time-goes.md#what-stands-in-the-way). No test shows it yet.
2. **The gate passed one run of five,** where ten in a row are wanted. One recovery took 8.9 s. All three runs on small disks kept the gate's limits, so look for what differs.
3. **Starved replicas in a flood lose leases** ([B2041](bugs/b2041-flood-still-costs-leases.md)). Two designs were built, and each harmed something else. The client's dialling comes next.
4. **Standbys do not reliably take over [at full load](standbys.md#at-full-size).** One run of three made both swaps. With two slow voters, calls waited for up to 5 s in the clients, for no known reason.
5. **Fresh seeds of the simulator still find rare faults of progress,** [in about one CI run of four](fresh-seeds.md). The last three were B2140, B2101 and B2102.

### By goal

| Goal | Missed | Not checked |
|---|---|---|
| Right answers | B1641 and B1752 are open. B1113 and a sole voter's old disk remain as stated limits. | 21 [outside scripts](outside-checks.md) hold only as adapted copies. |
| Cloud hardware and overload | Items 1 to 3 above. After a surge p99 is back in 4 s, not 2. A fleet of 250,000 that reconnects at once fails 35,199 calls. The old pacing was not deleted. | Ten random workloads, and overloads of real processors and disks. |
| Readable code | [1,522 constants](constants.md), against a goal of under 1,462. Reads are 13% slower than in 0.5.0. Steering is not one state machine, etcd's handlers are not written once, and clients' memory is not one pool. Some [private words](cold-reading.md) remain. | Nobody has read the renamed code cold. |
| Speed | [Every required ratio](gathered-input.md#results): the ceiling rose 1.17 times, not 1.5, and the median and processor time did not fall. At 250,000 writes a second p99 is 31 ms, not 25. Puts, large gets, locks and restarts are under twice etcd's. | The sweep of faults, and long runs. |
| Standbys and zones | Item 4 above. Two standbys were not shown to raise the ceiling of reads by a quarter. | The lab has not run with B2173's fix. |
| Other languages | A sidecar takes 38 MiB, not 25, and adds 0.5 ms at p99. B233 is open, and B1531 stays by proof. | The Java worker has never been compiled. |
| Quotas | Through a shared relay, a greedy team raises others' p99 1.6 times, not 1.5. | That quotas and the audit log cost under 3%. |
| The archive | | More than 26 s of load, a restore of ten minutes, and timing with S3. |
