# B945: across zones, p99 did not always return (open)

**Found by** an outside check of five real replicas, with round trips of 2 ms and narrow links.

**Cause.** [B1045](b1045-slow-replicas-fill-donor.md) is one.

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

After that change (`a7750077`), three more pairs:

| Build | Healthy p99 | Whole run | Recovery from each pair of faults |
|---|--:|--:|---|
| `cae2f07e`, on a host that kept its processors waiting | 58 | 202 | 0, 4,550, **never** |
| new | 23 | 54 | 0, 450, 500 |
| `cae2f07e` | 29 | 132 | 0, **9,650**, 400 |
| new, likewise, though less | 30 | 1,247 | 0, 4,450, 950 |
| `cae2f07e` | 24 | 74 | 0, 550, 500 |
| new | 27 | 309 | 0, **never**, 750 |

All six were clean, and the healthy p99 is as it was. Every miss is a spike of 150 to 500 ms, some 10 s into a fault from which p99 had returned in the first second.
Two new runs also had a spike as the last faults ended, of 2.5 and 0.5 s, which no old one had.

## Ten random workloads

Seeds 61201 to 61210 had never been run. Each ran once at `a7750077`, with round trips of 2 ms and links of 2 Gbit/s. No answer was wrong, and no lease lost.

| Seed | Healthy p99 | Longest recovery | Failed | What missed |
|---|--:|--:|--:|---|
| 61201 | 18 | **never** | **37,567** | Three bursts of 100,000 commands a second, each beside a narrow link and a second fault. In two, the cluster fell seconds behind. |
| 61202 | 35 | **never** | 0 | One spike of 318 ms, 8 s into a fault. A starved follower, in a rise to 94,000 a second, took 8,000. |
| 61203 | 18 | **never** | 0 | A leader starved in spells, in a burst of 100,000 a second. The burst alone had taken p99 to 41. |
| 61204 | 13 | 250 | 0 | |
| 61205 | 24 | 4,550 | 0 | |
| 61206 | 32 | 3,950 | 0 | |
| 61207 | 16 | 100 | 0 | |
| 61208 | 16 | 450 | 0 | |
| 61209 | 18 | 4,850 | 0 | |
| 61210 | 17 | 600 | 0 | |

## With each replica's figures

These ran at `e33ab5f9`, with every replica's metrics and link sampled each second. The last column is how long the machine's processors waited for their host, in all.

| Workload | Healthy p99 | Longest recovery | Failed | Waited, s |
|---|--:|--:|--:|--:|
| Two slow replicas, four times | 36, 24, 24, 26 | 4,750, 550, 550, 1,100 | 0 | 8, 3, 2, 27 |
| 61201, twice | 21, 20 | **never, never** | **105,549, 4,865** | 38, 81 |
| 61202 | 29 | **never** | 0 | 28 |
| 61203 | 16 | 1,800 | 0 | 8 |
| 61205 | 21 | 850 | 0 | 59 |
| 61209 | 15 | 100 | 0 | 2 |

**So [B1153](b1153-busy-replicas-swamped.md) was not the cause of 61201's failures.** In both runs the third burst took p99 past 2 s before its faults began, with five healthy replicas.
In the worst seconds no healthy replica used over 2.4 of its 4 cores, or sent more than about half of what its link carries. The calls at each swung between 2,000 and 60,000 from one second to the next, and came to as much as 130,000 for 100,000 offered.
The clients and the processes that delay packets share twelve cores, which were not sampled.

In 61202 one spike of 600 ms came 8 s into a fault. Spikes of 130 to 360 ms also came several times with no fault under way.

## On ideal links

One run of each build, with no failed command.

| Workload | Healthy p99, old and new | Longest recovery |
|---|---|---|
| Two slow replicas | 13.4, 7.4 | 200, 100 |
| A slow leader | 11.2, 8.5 | 50, 50 |
| A busy host | 25.0, 23.6 | 100, 100 |
