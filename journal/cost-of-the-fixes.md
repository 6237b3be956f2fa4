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

The row of `d6eee1f` is why a replica with a crowd tries its clients beforehand again ([B126](b126-crowd-fails-calls.md)). `f4dd211` has that, and its three runs were made later, by themselves.

The faults were not run with this module's client.
