# What the fixes cost

The referee ran on a quiet 32-core machine with disks in memory, on `db2dd87` and on the fixed code in turn, three times each. No run was repeated, and none gave a wrong answer.
The host took under 1.3% of the processors. Figures are medians and ranges, in ms. Each bug's file has what its own fix gave up.

| Before any fault | Code | p50 | p99 | Cores, all five | Largest replica, MiB |
|---|---|--:|--:|--:|--:|
| `writes` | `db2dd87` | 4.62 (4.25 to 4.76) | 8.22 (7.10 to 11.73) | 9.66 | 3,079 |
| | `37fdda3` | 4.33 (4.28 to 4.41) | 7.41 (7.15 to 7.50) | 9.41 | 3,087 |
| `mixed` | `db2dd87` | 3.34 (3.33 to 3.34) | 5.97 (5.93 to 6.05) | 9.89 | 3,008 |
| | `37fdda3` | 3.37 (3.27 to 3.39) | 5.89 (5.65 to 6.01) | 9.99 | 3,025 |

The ranges overlap, so these runs show no cost.

| `slow-leader`, etcd's client, 15,000 a second | Code | Recovery: disk | CPU | Loss | Failed, in each run |
|---|---|--:|--:|--:|--:|
| Through two relays | `db2dd87` | 0 | 50 (0 to 50) | 50 (50 to 100) | 0, 0, 0 |
| | `d6eee1f` | 0 | 50 | 50 (50 to 100) | 0, 0, 0 |
| Directly | `db2dd87` | 0 | 3,300 (2,400 to 5,650) | 1,350 | 298, 0, 0 |
| | `d6eee1f` | 0 (0 to 1,450) | **never** | 1,350 (1,350 to 1,450) | 16,375, 18,042, 15,891 |
| | `f4dd211` | 0 | 3,900 (2,050 to 4,050) | 1,300 (1,300 to 1,350) | 0, 0, 0 |

The row of `d6eee1f` is why a replica with a crowd tries its clients beforehand again ([B126](bugs/b126-crowd-fails-calls.md)). `f4dd211` has that, and its three runs were made later, by themselves.

## Faults, with this module's client

Each was run once, at `354d35f`, and the ten seeds had never been run. All were clean. The host took under 0.8% of the processors.

| Workload | Answered a second | Healthy p99 | Whole p99 | Slowest recovery | Changes of leader |
|---|--:|--:|--:|--:|--:|
| `slow-leader` | 59,967 | 11.13 | 11.98 | 50 | 3 |
| `slow-follower` | 59,967 | 8.17 | 8.07 | 0 | 0 |
| `two-slow` | 60,016 | 6.25 | 7.46 | 150 | 3 |
| `peak` | 67,596 | 6.23 | 10.01 | 250 | 3 |
| `random-9101` | 36,280 | 5.39 | 6.54 | 200 | 3 |
| `random-9102` | 64,647 | 6.55 | 9.15 | 100 | 3 |
| `random-9103` | 59,294 | 6.25 | 8.79 | 100 | 1 |
| `random-9104` | 49,544 | 6.33 | 6.66 | 100 | 1 |
| `random-9105` | 42,857 | 5.41 | 6.36 | 50 | 2 |
| `random-9106` | 45,639 | 5.24 | 6.32 | 100 | 4 |
| `random-9107` | 43,335 | 5.79 | 6.59 | 150 | 4 |
| `random-9108` | 51,680 | 5.39 | 6.37 | 0 | 1 |
| `random-9109` | 58,393 | 5.63 | 7.20 | 50 | 3 |
| `random-9110` | 62,368 | 5.86 | 6.49 | 100 | 1 |

## After the second set of fixes

One run each at `6f3b754`, all clean. That is before the fixes from B153 to B158, and from B172 on, except B186 and B188 to B191.

| Workload | Healthy p50 | Healthy p99 | Slowest recovery | Cores, all five | Largest replica, MiB |
|---|--:|--:|--:|--:|--:|
| `writes` | 4.37 | 7.30 | | 9.48 | 3,085 |
| `mixed` | 3.34 | 5.99 | | 9.96 | 3,024 |
| `slow-leader` | 4.58 | 7.44 | 50 | 9.18 | 3,170 |
| `two-slow` | 3.58 | 6.78 | 200 | 9.19 | 3,158 |
| `peak` | 3.22 | 5.68 | 250 | 9.60 | 3,062 |

With etcd's client through two relays, three runs there were clean, with no recovery over 50. These are all the runs made directly:

| Code | Recovery from the CPU fault | Failed |
|---|---|---|
| `354d35f` | 7,750, 5,500, 3,400 | 1,342, 69, 115 |
| `3955f04` | 4,100, 4,400, 4,250 | 65, 29, 23 |
| `6f3b754` | 3,550, 2,650, 5,100 | 128, 3, 143 |
| `1a2041d`, with two lines of logging | 3,650, 2,550, 5,000, 7,750, 5,550, 3,650 | 0, 65, 121, 1,724, 306, 433 |
| `61b7333`, with the fix for [B216](bugs/b216-slow-goodbyes.md) | 4,350, 4,300, 2,550, 2,600, 2,650, 3,000 | 0, 1, 1, 0, 0, 0 |

## After the third set of fixes

One run each at `a276dbd`, all clean. That is before the fixes for B67 and B215 were undone, and before B246 and B247. During `slow-leader`, `slow-follower` and `two-slow` the host kept the processors waiting for 166, 65 and 53 s in all, against under 7 in the others.

| Workload | Healthy p50 | Healthy p99 | Slowest recovery | Cores, all five | Largest replica, MiB |
|---|--:|--:|--:|--:|--:|
| `writes` | 4.58 | 9.12 | | 10.57 | 3,123 |
| `mixed` | 3.42 | 5.99 | | 10.12 | 3,026 |
| `slow-leader` | 6.24 | 13.86 | 100 | 9.75 | 3,163 |
| `slow-follower` | 5.60 | 16.08 | 0 | 8.99 | 3,129 |
| `two-slow` | 3.31 | 5.69 | 200 | 9.11 | 3,194 |
| `peak` | 3.17 | 5.65 | 200 | 9.62 | 3,068 |

`writes` took a ninth more processor time than at `6f3b754`, and its p99 was a quarter higher. The runs below, of `db2dd87` and the end of that set in turn, three times each, do not bear that out. All were clean.

| Before any fault | Code | p50 | p99 | Cores, all five | Largest replica, MiB |
|---|---|--:|--:|--:|--:|
| `writes` | `db2dd87` | 4.41 (4.30 to 5.57) | 7.63 (7.14 to 16.65) | 9.48 | 3,082 |
| | `a21ef85` | 4.45 (4.35 to 4.94) | 7.46 (7.33 to 9.56) | 9.66 | 3,094 |
| `mixed` | `db2dd87` | 3.48 (3.47 to 3.60) | 6.96 (6.64 to 6.96) | 9.91 | 3,008 |
| | `a21ef85` | 3.56 (3.48 to 3.63) | 6.88 (6.54 to 7.11) | 10.11 | 3,046 |

So the fixes take about 2% more processor time. With etcd's client at `a21ef85`, three runs through two relays failed no call, with no recovery over 50.
Three made directly recovered from the CPU fault in 3,500, 2,750 and 3,050, and failed 92, 173 and 173 calls ([B230](bugs/b230-starved-replica-fails-calls.md)).

## After the fourth set of fixes

Each was run once at `ac5d989`, and the ten seeds had never been run. All were clean. The host took under 1.3% of the processors. Only `Observe` changed afterwards.

| Workload | Answered a second | Healthy p99 | Whole p99 | Slowest recovery | Changes of leader |
|---|--:|--:|--:|--:|--:|
| `slow-leader` | 59,967 | 13.94 | 10.82 | 50 | 3 |
| `slow-follower` | 59,967 | 6.95 | 7.18 | 50 | 0 |
| `two-slow` | 60,016 | 6.62 | 6.87 | 150 | 3 |
| `peak` | 67,596 | 6.63 | 9.16 | 200 | 3 |
| `random-27011` | 55,142 | 5.83 | 6.84 | 50 | 4 |
| `random-27012` | 63,606 | 5.86 | 8.45 | 250 | 3 |
| `random-27013` | 50,652 | 8.26 | 8.64 | 150 | 4 |
| `random-27014` | 52,197 | 6.49 | 7.86 | 100 | 1 |
| `random-27015` | 65,159 | 6.29 | 6.97 | 50 | 2 |
| `random-27016` | 65,872 | 6.83 | 9.00 | 50 | 4 |
| `random-27017` | 59,918 | 6.05 | 6.83 | 50 | 2 |
| `random-27018` | 45,050 | 5.73 | 6.77 | 100 | 4 |
| `random-27019` | 51,470 | 5.50 | 6.70 | 50 | 3 |
| `random-27020` | 61,400 | 5.87 | 7.08 | 100 | 3 |

With etcd's client directly, `a21ef85` and `8e29af4` were run in turn, three times each. The first recovered from the CPU fault in 2,900, 3,250 and 2,350, and failed 1, 80 and 0 calls. The second, with B230's later fix, took 4,700, 3,300 and 2,450, and failed 40, 3 and 0.
