# The final measurements

**The gate is not met: one run of five passed.** All five were clean and valid. Four missed the settled p99 of 25 ms, two the recovery of 1,000 ms, and one of those the promise of 5 s.
On small disks all three runs passed, as did `burst`, `narrow-leader` and two slow replicas at 150,000 a second. The surge and the reconnecting fleet missed, as did a greedy team's limit through a relay, narrowly. Workers in other languages and a rolling restart passed.

These are all the runs, and none was repeated. Each series had a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else. 110 GiB of its memory was touched beforehand.
Commands are the arguments of the outside referee and fleet judge, unless they begin with `lab`. Times are in ms. *Wait* is the seconds for which the machine's cores, together, waited for the host's.

The first series ran `2ddd8fab`. That lacks two later fixes, to [the timing of swaps](bugs/b2173-brief-overloads-put-swaps-off.md) and to [a rebuilt disk's vote](bugs/b2101-rebuilt-disk-taken-for-old.md). These runs have no standby and no rebuilt disk.
In every run of Steadyhand in it, `machine_stopped` was 0, each `own_recovery` equalled its `recovery`, and there was no wrong answer, crash, lost lease, stuck lock or watcher left behind.

## The gate

The command is `two-slow -rtt 2ms -zones 2,2,1 -tls -link-mbit 1000 -disk-mb 125`, with its own seed and no trace. Each run changed its leader three times, once for each pair of faults.

| Run | Stolen cores | Wait | Healthy p50; p99 | Failed | Recoveries | Settled p99 | Whole run's p99 | Peak MiB | Outcome |
|--:|--:|--:|---|--:|---|---|--:|--:|---|
| 1 | 0.78 | 100 | 12.4; 22.7 | 0 | 0, 200, 350 | **26.7**, 22.4, 20.6 | 31.8 | 5,169 | miss |
| 2 | 0.03 | 5.7 | 12.1; 20.8 | 0 | 0, **8,900**, 250 | 18.3, **77.4**, 23.3 | 31.1 | 5,201 | miss |
| 3 | 0.03 | 4.1 | 12.5; 21.2 | 0 | 0, 200, 200 | 19.0, 19.2, 22.9 | 31.2 | 5,323 | pass |
| 4 | 0.11 | 14 | 12.1; 22.2 | 0 | 0, 200, 200 | 19.7, **25.1**, 18.8 | 27.0 | 5,165 | miss |
| 5 | 0.09 | 9.2 | 11.6; 19.7 | 0 | 0, **2,150**, **1,250** | 20.3, **29.8**, **30.5** | 64.1 | 5,249 | miss |

The plan was to go on to ten runs only if none of these missed. [The p99 of each second](data/gate-p99-0.6.0.txt) was [drawn](data/gate-p99.py) in [the manual](../docs/performance.md#two-slow-replicas).

- **Run 2 was back within 0.3 s of the fault's start, and then stalled for 0.5 s,** 8.5 s into it, at up to 126 ms. 16,478 calls were late. The referee saw signs in the host, the generators, the links, the processors and the replicas' logs. Which came first was not kept.
- Run 1's miss was one window of 55 ms at 21.4 s, with no sign. All five runs have a worse second at 20 or 21 s. It was not traced.
- Run 5 had spans of 47 to 73 ms throughout its last two faults, mostly beside signs in the replicas' processors and logs.
- **The gate does not judge the end of a fault, and that can be as bad as its start.** Runs 3 and 5 had spans of 0.6 to 0.9 s at 155 to 227 ms as the slow pair came back, or within 3 s of that.
- [The copies on other seeds](gate.md#old-and-new-in-turn) had all passed, so they did flatter the change. Beside [the five runs of `0c06efbd`](gate.md#the-gate-itself), healthy p99 fell from 23 to 28 in the valid runs to 20 to 23. The two did not run in turn.

### With disks of 7 GiB

The command adds `-disk-gb 7`, and the limit is 5,000 ms. These ran straight after the five.

| Run | Stolen cores | Wait | Healthy p50; p99 | Failed | Recoveries | Settled p99 | Whole run's p99 | Peak MiB |
|--:|--:|--:|---|--:|---|---|--:|--:|
| 1 | 0.01 | 1.9 | 11.8; 20.1 | 0 | 0, 150, 150 | 18.1, 19.1, 17.0 | 23.2 | 4,070 |
| 2 | 0.01 | 2.2 | 12.6; 21.8 | 0 | 0, 200, 200 | 17.6, 19.3, 18.0 | 23.0 | 4,079 |
| 3 | 0.02 | 2.7 | 12.9; 22.4 | 0 | 0, 150, 200 | 18.3, 20.5, 19.1 | 24.6 | 4,112 |

**All three also kept the gate's own limits, and had a lower p99 than any run on large disks.** Why is not known. Their host was a little calmer, and they held 1.1 GiB less, probably because they keep less history.
A log that reuses its segments also syncs without ext4's journal. Those two are the next things to try on large disks.

### etcd

etcd 3.7.4 ran the gate's command once, with a wait of 2.9. **It cannot carry this load even with no fault,** so the run says nothing of its recovery.
From second 3 it answered 20,048 commands of 5.1 million, and nearly all failed in every second. The referee's reading back then timed out, so its answers were not checked.

## Bursts, a narrow link, peak traffic and a surge

| Command | Stolen cores | Wait | Healthy p50; p99 | Failed | Recoveries | Settled p99 | Changes of leader |
|---|--:|--:|---|--:|---|---|--:|
| `surge -rtt 2ms -link-mbit 200` | 0.13 | 4.2 | 8.7; 17.8 | **11,077** | | | 0 |
| `burst -rtt 2ms -link-mbit 2000` | 0.02 | 0.9 | 9.8; 13.0 | 0 | 100 | 16.7 | 0 |
| `narrow-leader -rtt 2ms -link-mbit 2000` | 0.02 | 0.6 | 9.3; 12.0 | 0 | 150, 50 | 12.2, 12.2 | 1 |
| `two-slow -rate 150000 -clients 1000` | 0.04 | 3.8 | 7.3; 14.8 | 0 | 0, 100, 150 | 14.4, 19.5, 20.7 | 3 |

In the last, `generator_limited` was 1,700, and spans of up to 157 ms came between the faults, beside the generators' own collections.

**The surge kept its leases and its leader, but p99 was back after 4 s, where the limit is 2.** It runs from second 6 to 11. Twice the healthy p99 is 35.6.

| Commands due in second | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Answered | 30,179 | 63,675 | 65,713 | 65,528 | 62,946 | 60,161 | 29,651 | 30,095 | 30,144 | 30,209 | 29,849 |
| Failed | 0 | 0 | 43 | 528 | 3,061 | 5,918 | 1,524 | 3 | 0 | 0 | 0 |
| p99 | 22.4 | 1,265 | 3,005 | 4,737 | never | never | never | 42.4 | 38.8 | 38.2 | 23.9 |

97% of the surge's commands were answered within their 5 s. Goodput by the time of the answer needs the trace, which was off, so its limit of 39,600 a second was not checked.

## The second series

These ran `d7142f8a`, which has the code of `a861fa26`, on another machine, once each. No run of Steadyhand had a wrong answer, a crash or a lost lease.

### A fleet

The command is `-workers 250000 -relays 16 -ttl 15 -seconds 120 -events two-slow@10,kill-relay@35,reconnect@60,die-50@90`, and the wait was 63.
**It was not clean: 35,199 calls failed, all when every worker reconnected.** No event was missed and no key stuck. The judge reported `generator_limited`.

| Phase | Failed | Renewals' p99 | Commands' p99 | A change reaches 99% | Watches resume, p99 | Generators' own lateness, p99 |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 0 | 40 | 44 | 1,234 | | 5.5 |
| Two slow | 0 | 44 | 46 | 1,182 | | 6.8 |
| A relay is killed | 0 | 55 | 50 | 1,182 | 1,083 | 6.0 |
| All reconnect | **35,199** | never | 5,382 | 10,764 | 12,257 | 3,974 |
| Half die | 0 | 135 | 68 | 1,234 | | 96 |

The relays used 7.3 cores while healthy, and at most 4,132 MiB together. The config changed every 4 s, and not every 10 as in [the earlier runs](final-runs.md#a-fleet-that-reconnects), where 12,871 failed.

### A greedy team

The command is `lab attack none greedy-team greedy-team-relay full-store`, and the wait was 1.2. No bystander's command failed, there was no election, and each trial kept the lab's own limits.

| Attack | Bystanders' p50; p99 | Times the healthy p99 | Peak MiB | The attacker's calls: refused; served |
|---|---|--:|--:|---|
| `none` | 2.7; 5.3 | | 350 | |
| `greedy-team` | 3.2; 6.3 | 1.2 | 460 | 66,580; 3,978 |
| `greedy-team-relay` | 4.2; 8.5 | **1.6** | 447 | 48,458; 2,518 |
| `full-store`, with no quota | 4.4; 9.6 | 1.8 | 654 | 93,618; 53,138 |

With quotas the goal is 1.5 times, so **it is met directly, and missed through a shared relay.** With none the goal is to keep leases and locks, and is met.

### Beside etcd

The command is `lab run slow-leader --rate 4000`.

| Server and client | Wait | Failed | Healthy p50; p99 | Recoveries | Stalled | A replica's peak MiB |
|---|--:|--:|---|---|--:|--:|
| Steadyhand | 0.5 | 0 | 4.0; 6.5 | 0, 50, 100 | 100 | 419 |
| Steadyhand, with etcd's client | 0.6 | 0 | 4.2; 6.7 | 0, 2,350, 1,250 | 4,200 | **2,681** |
| etcd 3.7.4 | 0.9 | 10,898 | 7.9; 17.0 | never | 43,300 | 215 |

etcd also lost 499 leases, and had 510 violations of the lab's check of leases. **With etcd's client a replica had 1,042 MiB before the load, for 5 MB of values.** [That run](final-runs.md#beside-etcd) once peaked at 357.

So that the plot would show etcd under faults, the referee also ran the gate's command against it with `-rate 5000 -keys 200000`. The wait was 26, and 0.18 cores were stolen.
Its healthy p50 and p99 were 33 and 150, with about ten commands failing each second. From the first fault to the end, over 1% failed in every second, 154,423 in all, and 2,779 leases were lost.

### Workers, a rolling restart and writes

No command failed in any of these.

| Command | Wait | Healthy p50; p99 | Result |
|---|--:|---|---|
| `lab run workers` | 0.4 | 11.5; 21.9 | Recoveries of 900 (frozen), 100 (starved) and 550 (lossy), within their 1,000. None of 22,360 jobs was missed or repeated. |
| `lab run workers-tier` | 1.3 | 11.7; 22.4 | 400 and 450 for the frozen relays, and 0, 0 and 100 for the replicas. None of 28,828 jobs was missed or repeated. |
| `lab run rolling-restart` | 37 | 8.4; 16.9 | p99 was 19 through the restarts, with 3,300 stalled. The five served again after 5.3, 7.6, 9.4, 12.2 and 14.8 s. A replica peaked at 6,703 MiB. |
| `writes -rate 180000 -clients 300` | 4.9 | 10.8; 19.0 | 0.09 cores were stolen. |
| `writes` | 4.1 | 5.9; 8.7 | The same. |

The lab warned that its generator had collected garbage in both runs of the workers.

## A spike of memory at the start

To explain the 2,681 MiB, a third machine ran `94ced4ef`, which made collections rarer, in turn with its parent. The command was `lab run SCENARIO --rate 4000 --stock-client`. No memory was touched beforehand, and each wait was under 2.5.

| Scenario | Commit | Peak MiB | Failed | Recoveries |
|---|---|--:|--:|---|
| `slow-leader` | the parent | **712** | **1** | 0, 2,700, 1,200 |
| `slow-leader` | `94ced4ef` | 407 | 0 | 0, **4,900**, 1,200 |
| `healthy`, twice | the parent | 268; 293 | 0 | |
| `healthy`, twice | `94ced4ef` | 289; **2,709** | 0 | |

**In some runs one replica takes far more memory as it starts, and gives it back within about ten seconds.** The others are as usual. The 712 MiB that Steadyhand's own client [once had](final-runs.md#beside-etcd) looks like the same spike.
So it is older than that commit, which raised it by 2 GiB. That is about what the commit added to the memory that may be touched ahead of the heap, which is therefore the suspect. That was right, and it is now fixed: [B2103](bugs/b2103-ground-cleared-at-start.md).

With etcd's client, recovery from a starved leader varied more than the README's one run shows: 2,350, 2,700 and 4,900 on three builds.

## Not run

- Runs 6 to 10 of the gate, since the first five had misses.
- Ten new random workloads.
- The surge without `-rtt`, and overloads of real processors and disks.
- `lab run workers-direct`, and the other attacks.
