# The last full-size runs

| Goal | Result |
|---|---|
| 180,000 writes a second, p99 25 | Not run here. [Met earlier](musts-measured.md). |
| Targets of 300,000 writes and 400,000 mixed | Not run. |
| Overload keeps 90%; eight cores do more than four | **No result** for the mix. [Earlier](wake-ups.md), writes met the first and **missed** the second. |
| Everyday rates are no worse than at `e153f93` | **Missed** in one pair each: p99 7.6 against 6.9 for `mixed`, and 8.6 against 7.5 for `slow-leader`. `two-slow` and `writes` were not run. |
| `writes -rtt 2ms -link-mbit 1000`: clean | Met in one run, with the target. |
| `writes -disk-mb 125 -clients 1000`: clean, p99 25 | Met in one run. It wrote 118 MB/s, against a target of 80. |
| `mixed -rtt 10ms`: p50 within three round trips | Met in one run, with 2.5. The target is 2.4. |
| `two-slow -rtt 2ms -link-mbit 2000`: clean, recovery 1,000 | Missed at `69d81463`, and met in one run at `df799043`. |
| `throttled-disks -disk-mb 125`: clean, recovery 5,000 | Met in one run at `69d81463`, with the target. |
| Two slow at 150,000: clean, recovery 5,000 | **Missed** twice, and met in the one run on the final code. The generator's stall is put off, not fixed. |
| `large-fleet`: clean, recovery 5,000 | Missed at `69d81463`, and met in one run at `df799043`, with the same reservation. |
| Three runs of each of those seven on one build | **Not run.** |
| Ten random workloads across zones | **Missed**: five passed, three recovered too slowly, and two failed commands. |
| 40,000 workers: clean, p99 25 | Met in three of three. |
| 250,000 workers: clean, p99 100 | Met in three of three. Two met the target of 25, and none that of 1,000 for a change. |
| 250,000 workers reconnect | **Missed** in all ten. On the final code and a calm host, 12,871 calls failed. |
| That fleet's other three events; the largest fleet | Not run here. See [crowds](crowds.md). |
| `caches`: p99 25, mirrors 100, scan 20,000 | Met in three of three at `59ceecab`, and five of seven before. No scan met the target of 5,000. |
| `caches` with etcd's client: clean, scan 20,000 | Met in three of three on the final code. **Missed** in three of three just before it, on a host that kept stopping the machine, and in one of three before that. |
| Width, the roofline, separate machines, the relays' restart, Kubernetes, 15 GB, 100 MB | Not run here. |

*The final code* here is that of `9f545f0d`, which lacks only [B800](bugs/b800-outdated-export.md)'s fix. `905fbe41` and `59ceecab` lack only its last fix, B880.

These are all the runs of a series of benchmarks, each on a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else.
Commands are the arguments of the outside referee and fleet judge, unless they begin with `lab`. Runs are numbered in the order in which they ran, and times are in ms.
*Wait* is `vcpu_wait_s`: the seconds for which the machine's cores, together, waited for the host's, set-up included. *Stopped* is `machine_stopped`.
Unless its section says otherwise, a run had no wrong answer, crash, lost lease or missed event, so it is clean if nothing failed, and its `recovery` equalled its `own_recovery`.

## Zones, disks and peak traffic

| Run | Command | Commit | Wait | Stopped | Failed | Healthy p99 | p99 | Recoveries |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 1 | `large-fleet` | `69d81463` | 17.8 | 0 | 336,257 | 27.8 | never | 0; 4,650; never |
| 28 | | `df799043` | 109 | 0 | 0 | 17.6 | 22.5 | 0; 50; 100 |
| 6 | `two-slow -rate 150000 -clients 1000` | `69d81463` | 2.0 | 0 | 4,650 | 10.2 | 439 | 0; 150; 5,750 |
| 27 | | `df799043` | 444 | 1,000 | 573,457 | 1,053 | never | 0; 5,150; never |
| 74 | | `9f545f0d` | 2.2 | 0 | 0 | 40.0 | 49.6 | 0; 50; 0 |
| 5 | `two-slow -rtt 2ms -link-mbit 2000` | `69d81463` | 3.7 | 0 | 0 | 23.2 | 925 | 2,450; 500; 600 |
| 29 | | `df799043` | 29.0 | 0 | 0 | 25.3 | 126 | 0; 550; 550 |
| 2 | `throttled-disks -disk-mb 125` | `69d81463` | 7.6 | 0 | 0 | 11.7 | 13.6 | 0 |
| 75 | `writes -rtt 2ms -link-mbit 1000` | `9f545f0d` | 2.6 | 0 | 0 | 17.0 | 17.0 | |
| 76 | `mixed -rtt 10ms` | | 3.3 | 0 | 0 | 42.5 | 42.5 | |
| 77 | `writes -disk-mb 125 -clients 1000` | | 4.5 | 0 | 0 | 22.8 | 22.8 | |

Run 1 failed commands in seconds 69 to 72, and run 6 in second 78, with no error text. Run 5 had a median of 567 to 690 for the three seconds after its last faults ended.
Run 27 failed commands in seconds 13 to 15, 23 to 30, 39 to 49 and from 83, and nearly all of them from 85.
Run 74's healthy p99 was four times run 6's, on as calm a host. That was not traced, and it makes its recoveries easier to meet.
Run 76 had a p50 of 29.1, and a `ping_p50` of 11.6.

### Random workloads

The command is `random-SEED -rtt 2ms -link-mbit 2000`, at `9f545f0d`. Stopped was 200 in run 66, and otherwise 0.

| Run | Seed | Wait | Offered a second | Failed | Healthy p99 | p99 | Slowest recovery | Faults with a recovery over 5,000 |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 60 | 4801 | 57 | 48,220 | 0 | 21.7 | 283 | **6,300** | a follower's `pause` |
| 61 | 4802 | 8.3 | 40,658 | 0 | 13.7 | 17.0 | 50 | |
| 62 | 4803 | 22 | 58,752 | 0 | 18.2 | 295 | **never** | the leader's `pause`, `loss` 4 and `cpu` 13 |
| 63 | 4804 | 32 | 56,855 | 0 | 17.1 | 28.6 | 600 | |
| 64 | 4805 | 45 | 36,010 | 0 | 14.7 | 220 | 2,050 | |
| 65 | 4806 | 5.4 | 53,705 | 0 | 14.4 | 18.1 | 100 | |
| 66 | 4807 | 351 | 70,416 | **265,913** | 34.5 | never | **never** | five of six |
| 67 | 4808 | 897 | 51,605 | 0 | 36.0 | 35.4 | 0 | |
| 68 | 4809 | 50 | 51,063 | **71,949** | 31.0 | never | **never** | a follower's `cpu` 67; the leader's `cpu` 7, `cpu` 69 and `loss` 20 |
| 69 | 4810 | 81 | 34,771 | 0 | 15.8 | 31.2 | **5,400** | followers' `loss` 4 and `cpu` 33 |

Run 66 failed commands in seconds 43 to 71 and 76 to 83, and changed its leader ten times. Run 68 failed them in seconds 69 to 76, and changed it eight times. Most were refused with "too many requests".
**Neither the host nor the generator seems to explain run 68**: the machine never stopped, and the clients used 4.7 cores of 12. None of the five misses was traced.

Two more runs of two slow at 150,000 were made at `9f545f0d` on another 32-core machine, while it was quiet. Neither failed a command. Healthy p99 was 21.5 and 26.4, p99 34.8 and 24.9, and the recoveries 0; 100; 2,050 and 0; 50; 50.
A third was ended after about 25 s, to make room for the check of B800's fix.

### Where the stall at peak comes from

These two runs keep only the workload's last pair of faults, moved to second 13. Both builds have temporary counters for the fleet, and neither has `f51043a3`'s savings.

| Run | Workload | Commit | Wait | Recovery | The referee's memory begins to grow | Failed, with no fault active |
|--:|---|---|--:|--:|--:|---|
| 13 | `two-slow -rate 150000 -clients 1000` | `00b05400` | 13.4 | 100 | second 73 | 656,781, in seconds 76 to 83 |
| 14 | `large-fleet` | `b421db4d` | 1.2 | 50 | second 66 | 724, in second 70 |

The clients' process touches 38.5 GiB in advance. When that is used up, its page faults rise from 2,000 to 145,000 a second, and the stall follows. See [stall-at-peak](stall-at-peak.md).

## Lists and mirrors

`d42d29e9` is `fda72664` with a change to pages that gained nothing and was dropped.

| Run | Command | Commit | Wait | Stopped | Failed | p99 | Mirrors' p99 | Scan | Recoveries |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|
| 3 | `caches` | `69d81463` | 4.9 | 0 | 0 | 7.4 | 8.3 | 5,505 | 50; 50 |
| 15 | | `fda72664` | 266 | 0 | 0 | 26.0 | 33.3 | 12,657 | 0; 0 |
| 17 | | | 121 | 0 | 0 | 14.4 | 17.0 | 6,670 | 50; 0 |
| 19 | | | 85 | 0 | 0 | 9.9 | 10.8 | 6,950 | 50; 100 |
| 16 | | `d42d29e9` | 260 | 100 | 0 | 37.4 | 43.2 | 8,012 | 0; 0 |
| 18 | | | 120 | 0 | 0 | 17.9 | 20.7 | 7,503 | 50; 150 |
| 20 | | | 78 | 0 | 0 | 9.3 | 13.5 | 6,811 | 50; 50 |
| 57 | | `59ceecab` | 19.6 | 0 | 0 | 8.1 | 8.7 | 5,809 | 50; 50 |
| 58 | | | 16.9 | 0 | 0 | 8.0 | 8.8 | 6,276 | 50; 50 |
| 59 | | | 10.7 | 0 | 0 | 7.9 | 8.6 | 5,619 | 50; 100 |
| 4 | `caches -stock-client -rate 30000` | `69d81463` | 2.6 | 0 | 0 | 7.8 | 1,144 | 8,770 | 1,150; 1,200 |
| 21 | | `fda72664` | 2.3 | 0 | 1 | 9.0 | 1,338 | 8,877 | 1,350; 1,200 |
| 22 | | `d42d29e9` | 10.7 | 0 | 0 | 8.6 | 8.7 | 9,187 | 1,350; 1,300 |
| 30 | | `905fbe41` | 2,403 | 60,000 | 912,175 | never | never | never | never; never |
| 31 | | | 726 | 13,200 | 0 | 756 | 5,618 | 42,531 | 550; 0 |
| 32 | | | 755 | 14,400 | 8,388 | 6,184 | 13,813 | 27,371 | 3,200; 0 |
| 70 | | `9f545f0d` | 14.0 | 0 | 0 | 16.6 | 480 | 11,095 | 1,900; 1,250 |
| 71 | | | 3.7 | 0 | 0 | 8.8 | 725 | 8,874 | 1,450; 1,300 |
| 72 | | | 4.7 | 0 | 0 | 7.4 | 31.0 | 8,855 | 900; 1,250 |

Run 21's call timed out, and was due in the second in which the leader lost its CPU. `67efeb9b` fixes a likely cause.

In run 30 the host took cores away in 60 of the 63 seconds. **It also lost 3,149 leases**, and left two mirrors behind. That was not traced.
About half its calls failed, and the referee counts a lease as lost even if its earlier renewals had timed out.
Runs 30 to 32 were slow before any fault, so their recoveries mean little. `own_recovery` from the first fault was 400 in run 31, and 0 in run 32.

## A fleet at rest

The command is `-ttl 15 -config-every 10s`. All twelve runs were clean. The judge reported `generator_limited` for runs 50, 52 and 54.

| Run | Workers, relays | Commit | Wait | Renewals' p99 | Commands' p99 | A change reaches 99% | Relays' cores | Relays' MiB |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 43 | 40,000, 4 | `e153f93` | 58 | 130 | 119 | 271 | 4.2 | 2,060 |
| 45 | | | 79 | 67.7 | 80.5 | 283 | 3.9 | 2,092 |
| 47 | | | 24 | 73.8 | 70.7 | 322 | 3.9 | 1,979 |
| 44 | | `59ceecab` | 5.4 | 9.2 | 7.8 | 400 | 2.1 | 837 |
| 46 | | | 20 | 10.1 | 8.8 | 418 | 2.1 | 830 |
| 48 | | | 4.9 | 9.2 | 8.1 | 383 | 1.9 | 812 |
| 49 | 250,000, 16 | `e153f93` | 6.3 | 2,691 | 2,691 | 3,644 | 10.4 | 10,083 |
| 51 | | | 95 | 2,363 | 2,468 | 3,342 | 10.2 | 10,092 |
| 53 | | | 68 | 2,167 | 2,691 | 3,200 | 10.2 | 10,346 |
| 50 | | `59ceecab` | 8.3 | 16.9 | 16.2 | 1,083 | 5.8 | 2,917 |
| 52 | | | 91 | 52.2 | 43.9 | 1,234 | 6.1 | 2,891 |
| 54 | | | 0.6 | 18.5 | 16.9 | 1,038 | 5.4 | 2,978 |

## A fleet that reconnects

The command is `-ttl 15 -config-every 10s -workers 250000 -relays 16 -events reconnect@7`. Runs 7 to 12 add `-seconds 14`, and are of side commits with temporary counters.

| Run | Commit | Wait | Failed | Watches resume, p99 | Generators' own lateness after, p99 |
|--:|---|--:|--:|--:|--:|
| 7 | `00b05400` | 88 | 21,633 | 9,051 | 4,726 |
| 9 | | 2.3 | 13,471 | 7,948 | 3,806 |
| 11 | | 14.0 | 17,882 | 8,667 | 3,974 |
| 8 | `b421db4d` | 1.0 | 620 | 9,051 | 3,490 |
| 10 | | 7.0 | 15,254 | 9,051 | 3,974 |
| 12 | | 19.2 | 18,576 | 9,870 | 4,334 |
| 24 | `df799043` | 1,675 | 45,438 | 15,896 | 4,150 |
| 25 | | 670 | 54,046 | 14,577 | 3,974 |
| 26 | | 679 | 194,373 | 21,527 | 6,129 |
| 73 | `9f545f0d` | 6.2 | 12,871 | 10,764 | 3,490 |

Runs 7 to 12 printed only the phase after the event, so their counts of wrong answers, leases and events were not seen.

## `lab attack`

Run 23, at `fda72664` with a wait of 463, **failed** 3 trials of 23. No command failed, and memory was at most 1,206 MiB of 2,048.
`visits-under-limit` had a p99 of 25.3, `anon-pinned-frames` one of 30.4, and `forged-headers` saw an election. With no attack p99 was 4.9.

## Everyday rates, beside `e153f93`

Nothing failed, and the machine never stopped.

| Run | Command | Commit | Wait | Healthy p50 | p99 | Recoveries | Replicas' cores | Clients' cores |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 55 | `mixed` | `e153f93` | 0.8 | 3.3 | 6.9 | | 10.2 | 5.9 |
| 56 | | `59ceecab` | 3.8 | 4.1 | 7.6 | | 10.1 | 6.0 |
| 78 | `slow-leader` | `e153f93` | 2.5 | 4.2 | 7.5 | 0; 50; 100 | 8.8 | 5.1 |
| 79 | | `9f545f0d` | 1.9 | 5.0 | 8.6 | 0; 50; 0 | 7.8 | 4.8 |

## Beside etcd

The command is `lab run slow-leader --rate 4000`, at `905fbe41`. etcd also had 1,157 violations of the lab's check of leases. [An earlier design's report](data/slow-leader-first.html) is kept too.

| Run | Server and client | Wait | Failed | Healthy p99 | Recoveries | Stalled | A replica's peak MiB |
|--:|---|--:|--:|--:|--:|--:|--:|
| 33 | Steadyhand | 5.4 | 0 | 6.4 | 0; 50; 0 | 200 | 712 |
| 34 | Steadyhand, with etcd's client | 21 | 0 | 7.4 | 0; 2,150; 1,150 | 3,800 | 357 |
| 35 | etcd 3.7.4 | 1.0 | 29,201 | 17.6 | never | 42,800 | 254 |

## Four cores against eight: no result

Runs 36 to 41 were `lab run peak-mixed --replicas 3 --keys 300000 --duration 10s --clients 3000 --rate 800000` at `905fbe41`, with 4 and 8 cores a replica in turn. Their waits were 0.5, 0.3, 381, 244, 288 and 5.4.
Each load of 10 s went on for 68 to 89 s, and in the last ten seconds, which were all that was printed, every command failed. A time limit of 100 s then ended each run before its answers were checked.
The generator probably fell so far behind that commands were past their deadlines when they were sent. That was not traced. Reading everything back took 2 to 4 s.

## Rising load

Run 42 was `scripts/performance measure -only load/steadyhand` at `905fbe41`, with a wait of 341 in 121 s.

| Offered a second | 5,000 | 10,000 | 20,000 | 40,000 | 60,000 | 90,000 | 120,000 | 150,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 | 6.2 | 6.6 | 14.6 | 26.1 | 19.7 | 62.4 | 162 | never |
| Failed | 0 | 0 | 0 | 0 | 0 | 0 | 3 | 73,214 |
