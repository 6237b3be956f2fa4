# The last full-size runs

<!--TABLE-->

These are all the runs of a series of benchmarks, each on a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else.
Commands are the arguments of the outside referee and fleet judge, unless they begin with `lab`. Runs are numbered in the order in which they ran, and times are in ms.
*Wait* is `vcpu_wait_s`: the seconds for which the machine's cores, together, waited for the host's, set-up included. *Stopped* is `machine_stopped`.
No run had a wrong answer, a crash, a lost lease or a missed event, so a run is clean if nothing failed. `recovery` equalled `own_recovery` throughout.

## Zones, disks and peak traffic

| Run | Command | Commit | Wait | Stopped | Failed | Healthy p99 | p99 | Recoveries |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 1 | `large-fleet` | `69d81463` | 17.8 | 0 | 336,257 | 27.8 | never | 0; 4,650; never |
| 28 | | `df799043` | 109 | 0 | 0 | 17.6 | 22.5 | 0; 50; 100 |
| 6 | `two-slow -rate 150000 -clients 1000` | `69d81463` | 2.0 | 0 | 4,650 | 10.2 | 439 | 0; 150; 5,750 |
| 27 | | `df799043` | 444 | 1,000 | 573,457 | 1,053 | never | 0; 5,150; never |
| 5 | `two-slow -rtt 2ms -link-mbit 2000` | `69d81463` | 3.7 | 0 | 0 | 23.2 | 925 | 2,450; 500; 600 |
| 29 | | `df799043` | 29.0 | 0 | 0 | 25.3 | 126 | 0; 550; 550 |
| 2 | `throttled-disks -disk-mb 125` | `69d81463` | 7.6 | 0 | 0 | 11.7 | 13.6 | 0 |

Run 1 failed commands in seconds 69 to 72, and run 6 in second 78, with no error text. Run 5 had a median of 567 to 690 for the three seconds after its last faults ended.
Run 27 failed commands in seconds 13 to 15, 23 to 30, 39 to 49 and from 83, and nearly all of them from 85.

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
| 4 | `caches -stock-client -rate 30000` | `69d81463` | 2.6 | 0 | 0 | 7.8 | 1,144 | 8,770 | 1,150; 1,200 |
| 21 | | `fda72664` | 2.3 | 0 | 1 | 9.0 | 1,338 | 8,877 | 1,350; 1,200 |
| 22 | | `d42d29e9` | 10.7 | 0 | 0 | 8.6 | 8.7 | 9,187 | 1,350; 1,300 |

Run 21's call timed out, and was due in the second in which the leader lost its CPU. `67efeb9b` fixes a likely cause.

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

Runs 7 to 12 printed only the phase after the event, so their counts of wrong answers, leases and events were not seen.

## `lab attack`

Run 23, at `fda72664` with a wait of 463, **failed** 3 trials of 23. No command failed, and memory was at most 1,206 MiB of 2,048.
`visits-under-limit` had a p99 of 25.3, `anon-pinned-frames` one of 30.4, and `forged-headers` saw an election. With no attack p99 was 4.9.
