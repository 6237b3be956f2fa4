# The larger target, measured at full size

These are all 25 runs of three benchmarks, each on a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else.
Commands are the arguments of the outside referee and fleet judge. Runs are numbered in the order in which they ran, and times are in ms.

**The host was often not quiet.** *Wait* is `vcpu_wait_s`: the seconds for which the machine's cores, together, waited for the host's, set-up included.
It was under 9 in nine runs, and 98 to 1,561 in the other sixteen. No run had a wrong answer, a crash, a lost lease or a missed event, so a run is clean if nothing failed.

| Goal | Result |
|---|---|
| 180,000 writes a second, p99 25 | Met in three of three. |
| `scheduler` and `two-slow` are clean | Met in one run each. |
| A disk of 125 MB/s, p99 25 | Met in both calm runs, and missed in the other. |
| `caches`: p99 25, mirrors 100, scan 20,000 | Met in one of three. None was calm. |
| `caches` with etcd's client: clean, scan 20,000 | **Missed** in all three. None was calm. |
| Two slow at 150,000: clean, recovery 5,000 | **Missed** in both, and one was calm. |
| 250,000 workers reconnect | **Missed** in all three. With more cores for generators and relays, one of three was clean. None was calm. |

## Lists and mirrors, at `d7a1bc61`

| Run | Command | Wait | `machine_stopped` | Failed | p99 | Mirrors' p99 | Scan | `recovery`: CPU, loss |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `caches` | 1,403 | 34,200 | 41,990 | never | 14,520 | 69,205 | 0, never |
| 3 | | 1,014 | 9,300 | 0 | 353 | 789 | 39,491 | 0, never |
| 5 | | 462 | 0 | 0 | 18.1 | 19.6 | 10,750 | 50, 100 |
| 2 | `caches -stock-client -rate 30000` | 1,561 | 45,600 | 25 | 2,772 | 21,684 | 78,162 | 0, 0 |
| 4 | | 673 | 0 | 0 | 29.9 | 1,064 | 20,773 | 850, 1,150 |
| 6 | | 533 | 0 | 2 | 23.8 | 1,816 | 15,501 | never, 1,250 |

The recoveries of 0 mean nothing, since the healthy p99 of those runs was 58 to 2,620.
In run 6, two calls timed out from the second in which the leader began to lose packets. Its p99 was also 2,464, 1,862 and 887 in seconds 34 to 36, nine seconds into the CPU fault, with a median of 8.
That resembles [B700](bugs/b700-writes-at-a-slow-replica.md) more than the host, but was not traced.

## `writes -rate 180000 -clients 300`

| Run | Commit | Wait | Answered a second | Failed | p50 | p99 | Worst second's p99 | Replicas' cores | Clients' cores |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 7 | `e153f93` | 2.3 | 130,552 | 1,975,686 | 1,592 | never | never | 14.6 | 9.6 |
| 9 | | 2.2 | 141,969 | 1,518,978 | 1,322 | never | never | 11.6 | 10.2 |
| 11 | | 1.3 | 143,779 | 1,446,590 | 1,315 | never | never | 11.3 | 10.0 |
| 8 | `9e79a98c` | 8.7 | 179,944 | 0 | 10.4 | 19.0 | 36.2 | 12.4 | 8.0 |
| 10 | | 1.3 | 179,944 | 0 | 9.7 | 16.6 | 21.4 | 12.1 | 7.6 |
| 12 | | 1.0 | 179,944 | 0 | 9.5 | 15.7 | 18.5 | 11.9 | 7.5 |

A replica's peak memory rose from about 3,500 MiB to 5,050.

## A fleet that reconnects, at `23e516b0`

The command is `-ttl 15 -config-every 10s -workers 250000 -relays 16 -events reconnect@7`. The further flags also give the relays 13 cores in place of 11.

| Run | Further flags | Wait | Failed | Renewals' p99 before | Watches resume, p99 | Generators' own lateness after, p99 |
|--:|---|--:|--:|--:|--:|--:|
| 13 | none | 344 | 60,560 | 44 | 13,959 | 4,526 |
| 15 | | 214 | 43,188 | 37 | 11,738 | 3,974 |
| 17 | | 98 | 17,510 | 30 | 9,870 | 3,644 |
| 14 | `-replica-cores 2 -generator-cores 9` | 640 | 2,475 | 96 | 10,307 | 2,691 |
| 16 | | 345 | 65 | 48 | 9,051 | 2,810 |
| 18 | | 236 | 0 | 35 | 8,300 | 2,577 |

A call fails after 5,000, and the generators themselves use half of that or more, as [crowds](crowds.md) expected. But the relays are nearly full too, and gained cores as well, so this does not separate the two.
The judge reported `generator_limited` for all but runs 13 and 15. Run 13 changed its leader twice.

## Slow replicas and capped disks, at `23e516b0`

| Run | Command | Wait | `machine_stopped` | Failed | Healthy p99 | p99 | `own_recovery` |
|--:|---|--:|--:|--:|--:|--:|--:|
| 19 | `two-slow -rate 150000 -clients 1000` | 220 | 200 | 493,923 | 159 | never | 900, 0, 7,000 |
| 23 | | 1.0 | 0 | 5,793 | 10.5 | 436 | 0, 150, 5,600 |
| 20 | `writes -disk-mb 125 -clients 1000` | 208 | 600 | 0 | 86.5 | 86.5 | |
| 24 | | 1.3 | 0 | 0 | 12.0 | 12.0 | |
| 25 | | 0.9 | 0 | 0 | 12.2 | 12.2 | |
| 21 | `scheduler` | 266 | 200 | 0 | 17.6 | 14.1 | 0, 0, 0 |
| 22 | `two-slow` | 269 | 0 | 0 | 17.1 | 16.3 | 0, 50, 100 |

`recovery` equalled `own_recovery` throughout.

**The host does not explain run 23.** Both runs at 150,000 broke in the third pair of faults, from second 73: 10% loss on the leader, and 5% of a core for a follower. The cause was not traced.

| p99 in second | 73 | 74 | 75 | 76 | 77 | 78 | 79 | 80 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Run 19 | 4,186 | never | never | never | never | never | never | 1,032 |
| Run 23 | 58 | 20 | 15 | 1,492 | 1,450 | never | 12 | 17 |

Run 23 had recovered, and then stalled for two seconds with no further change of leader. Its median was 608 in second 77, and 5,785 of its failures were due in second 78.
The referee printed no error for them, so they were probably beyond its limit of 192 calls in flight for each client. Run 19's errors included deadlines and "too many requests".

On capped disks each replica wrote 115 to 119 MB/s in the calm runs, against a target of 80. Run 20's p99 rose from 15 to 120 as it went on.

## Not run, for lack of time

A third run of two slow at 150,000; `two-slow` beside `e153f93`; `large-fleet`; and random workloads with `-rtt 2ms -link-mbit 2000`.
