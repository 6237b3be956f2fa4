# B945: across zones, p99 did not always return (open)

**Found by** an outside check of five real replicas, with round trips of 2 ms and narrow links.

**Cause.** [B1045](b1045-slow-replicas-fill-donor.md) is one. The random workloads that missed have not been traced or run again, and no test shows them.

## Two slow replicas

Each run had 3,000 clients, 60,000 commands a second, links of 1 Gbit/s and disks of 125 MB/s, on a 32-core machine that ran nothing else.
`cae2f07e` alternated with a build that had the fixes for B940 to B944 and B1045. Times are in ms.

| Build | Healthy p99 | Whole run | Recovery from each pair of faults | Failed |
|---|--:|--:|---|--:|
| `cae2f07e` | 37 | 2,513 | **8,450**, 2,050, 2,000 | 12,501 |
| new | 77 | 760 | 0, 2,350, 2,450 | 0 |
| `cae2f07e` | 26 | 147 | 0, 600, **9,650** | 0 |
| new | 241 | 269 | 0, 0, 0 | 0 |
| `cae2f07e` | 26 | 179 | 0, **8,100**, 500 | 0 |
| new | 29 | 204 | 0, 300, 500 | 0 |

No answer was wrong, and no lease lost. **Only the last new run shows much,** since the other two had so high a healthy p99 that twice it was easy to meet.
[B943's fix](b943-copies-fill-narrow-link.md) is the likely cause of that, and has been changed since.

## On ideal links

One run of each build, with no failed command.

| Workload | Healthy p99, old and new | Longest recovery |
|---|---|---|
| Two slow replicas | 13.4, 7.4 | 200, 100 |
| A slow leader | 11.2, 8.5 | 50, 50 |
| A busy host | 25.0, 23.6 | 100, 100 |
