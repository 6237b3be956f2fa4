# The larger target: what is still missing

[final-runs](final-runs.md) has the latest full-size runs, and [promises-checked](promises-checked.md) the last independent check.

| Goal | What is missing | Entry |
|---|---|---|
| Random workloads across zones | Five of ten missed, and two of those failed commands. None was traced. Begin with seed 4809, whose machine never stopped and whose generator had cores to spare. | [final-runs](final-runs.md) |
| The promise on separate machines | One of three faults on the leader missed, and seven of nine on a pair. Links between healthy machines stalled, and small disks were nearly always writing a base. | [machines-in-zones](machines-in-zones.md#what-is-still-wrong) |
| Two slow at 150,000 a second | The last three runs passed, but only because the generator's stall now comes after their end. p99 was 25 to 50 ms. | [stall-at-peak](stall-at-peak.md) |
| Zones and disks | The other six workloads each passed their last run, but lack three on one build. A disk of 125 MB/s takes 118, against a target of 80. Linux 6.1 itself is untried. | [final-runs](final-runs.md), [disk-share](disk-share.md) |
| Throughput | Eight cores do no more than four. At everyday rates p99 is 0.7 to 1.1 ms above `e153f93`'s, and `two-slow` has not run beside it. Five replicas have not been offered the targets of 300,000 and 400,000. | [wake-ups](wake-ups.md), [cheaper-client](cheaper-client.md) |
| Width, and an idle replica | Seven rows of 35 are under twice as cheap as etcd. Idle is 0.054 cores against 0.022. | [width](width.md), [idle-and-width](idle-and-width.md) |
| 250,000 workers reconnect | 12,871 calls failed in the last run, with the generators' cores full. 500,000 are clean at rest, and no larger fleet has run. | [crowds-answers](crowds-answers.md) |
| Lists | A scan takes 5.6 to 6.3 s, against a target of 5. | [caches-traced](caches-traced.md) |
| 15 GB | A restart takes 34 s, and p99 reaches 31 ms. That was one run, with 1 GiB of history. Five separate machines had room for only 7.5 GB. | [fifteen-gigabytes](fifteen-gigabytes.md) |
| Fixed bugs stay fixed | B65's outside script failed one put in a starved run. That was not traced. | [promises-checked](promises-checked.md) |
| `lab attack` | Three trials of 23 missed, on a busy host. | [final-runs](final-runs.md#lab-attack) |
| Smaller types | `Replica` has 326 methods, `Store` 208 and `client.router` 53. At `e153f93` they had 345, 184 and 103. | |
| A short manual | docs/ has about 53,000 words. Its plots, and its figures for TLS and long runs, are of the earlier design, and say so. | |

B56, B57, B66, B89, B211 and B435 are not gone. B632's fix gave B129 one more trigger. After a spell of a slow disk, B760's fix slows the next checkpoint ([the check](late-fixes-check.md)).

`TestAReplicaThatIsBehindForwardsAsItsClients` failed once, when the follower that it narrowed had just been elected. It now moves the lead away first.
In that run a leader whose inbound link was narrow, behind a proxy, was kept for five minutes, while large writes through a follower took 4 s each. That has no test.
