# The gate, once the disk and the link had owners

**The question.** The gate is the referee's `two-slow` in three zones, with TLS, links of 1 Gbit/s and disks of 125 MB/s. It asks for recovery within 1,000 ms and a settled p99 within 25 ms, ten times in a row.
The [disk's owner](disk-owner.md), the [link's owner](link-owner.md) and the [client's waiting room](backlogs.md) were each tuned in the simulator. This was the first look at all three together on real processes.

**The answer: the gate is not met, and these runs do not show whether the owners help.** They alternated `dd9a6d4a` with `6dc2e43f`, on a 32-core machine whose host was busy.
A run is void if over one core is stolen, or the machine stops for over 2,000 ms. Times are in ms.

| Order | Program | Stolen cores | Healthy p99 | Failed | Recoveries | Settled p99 |
|---|---|--:|--:|--:|---|---|
| 1 | `dd9a6d4a`, void | 5.3 | 852 | 444,289 | never, never, never | 109, 549, never |
| 2 | `6dc2e43f`, void | 2.7 | 34 | 0 | 0, 4,400, 8,200 | 31, 46, 57 |
| 3 | `dd9a6d4a` | 0.6 | 50 | 0 | 150, 250, 1,700 | 41, 36, 42 |

No answer was wrong, and no lease was lost. Three more runs were planned and did not start: the time limit of each round was too short for the second workload in it, and the killed referee left its namespaces behind.
Allow the gate 160 s by itself.

**Leads from run 2.**

- Of 1,348 logged calls that took 25 to 200 ms, the largest stage was `client` in 1,010, `leader` in 108, `sync` in 74 and `quorum` in 54. That stage is the time before the request left its client.
  The generators were late for 5 s of the run, so this may be their cores. It may also be the new waiting room, which has not been told apart from them.
- The healthy median was 15 to 17 ms in runs 2 and 3. That leaves little room under 25 ms for any p99, so the ordinary path across zones must get shorter too.
- The two worst spans of run 2 began at 61 s, which is six seconds after a pair of faults ended, and at 73 s, when the leader began to lose packets. Run 3 had its two worst at the same times, so they are probably ours.
