# The larger target: what is still missing

As of `0d1a7221`. Each entry has the runs and the next step. [musts-measured](musts-measured.md) has the latest full-size runs.

| Goal | What is missing | Entry |
|---|---|---|
| Two slow at 150,000 a second | Two runs of two failed commands, one on a calm host, under loss on the leader beside a starved follower. Two of three passed before `8f1d38b1`, so this may be a regression. | [musts-measured](musts-measured.md) |
| The promise on separate machines | Seven of twelve faults on a pair missed. A copy begins at one donor's refusal, and clients come back slowly. | [machines-in-zones](machines-in-zones.md#what-is-still-wrong) |
| Zones and disks | Five random workloads ran, on an overloaded machine, and two passed. `large-fleet` and `throttled-disks` lack three runs. A disk of 125 MB/s takes 103, against a target of 80. Linux 6.1 itself is untried. | [random-in-zones](random-in-zones.md), [disk-share](disk-share.md) |
| Throughput | Eight cores do no more than four. At 60,000 writes p99 is 9.1 ms, against 8.2 at `e153f93`. `mixed`, `slow-leader` and `two-slow` have not been run beside it. | [wake-ups](wake-ups.md), [cheaper-client](cheaper-client.md) |
| Width, and an idle replica | Seven rows of 35 are under twice as cheap as etcd. Idle is 0.054 cores against 0.022. | [width](width.md), [idle-and-width](idle-and-width.md) |
| 250,000 workers reconnect | 17,510 to 60,560 calls fail. 500,000 are clean at rest, and no larger fleet has run. The 40,000 and 250,000 lack three runs beside `e153f93`. | [crowds](crowds.md) |
| Lists and mirrors | On a calm host a scan takes 5.5 s, or 8.8 s with etcd's client, against an aim of 5. On a busy host `caches` can miss its limits. | [caches-traced](caches-traced.md) |
| 15 GB | A restart takes 34 s, and p99 reaches 31 ms. That was one run, with 1 GiB of history. Five replicas on separate machines are untried. | [fifteen-gigabytes](fifteen-gigabytes.md) |
| 100,000 fresh seeds | One of 102,000 failed. No such batch has run since its fix. | [B633](bugs/b633-rejoins-pile-up.md) |
| Answers for whoever is on call | Not begun, but that a lease records its holder. | |
| Packaging | `scripts/test` neither runs nor lints `scripts/check-packaging`. A relay has no `--listen-metrics-urls` for its probes. | [docs/deploy.md](../docs/deploy.md) |
| Smaller types | `Replica` has 326 methods, `Store` 205 and `client.router` 53. At `e153f93` they had 345, 184 and 103. | |

B56, B57, B66, B89, B211 and B435 are not gone. B632's fix gave B129 one more trigger. After a spell of a slow disk, B760's fix slows the next checkpoint ([the check](late-fixes-check.md)).
`lab attack` has not passed since the connections were rewritten, and was tried only on an overloaded machine. docs/performance.md still has the earlier design's figures.

`TestAReplicaThatIsBehindForwardsAsItsClients` failed once, when the follower that it narrowed had just been elected. It now moves the lead away first.
In that run a leader whose inbound link was narrow, behind a proxy, was kept for five minutes, while large writes through a follower took 4 s each. That has no test.
