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
A third run, at `a3712bb4`, failed 32,484. Those cores were 73% busy in health, about 85% in the bursts that held, and 92 to 96% in the one that collapsed. Whether that is cause or effect is not known.

In 61202 one spike of 600 ms came 8 s into a fault. Spikes of 130 to 360 ms also came several times with no fault under way.

## Ten more workloads

Seeds 74001 to 74010 had never been run. Each ran once at `a3712bb4`, on the same links as the first ten. All were clean, and **three missed the five seconds.**

| Seed | Healthy p99 | Longest recovery | Waited, s | What missed |
|---|--:|--:|--:|---|
| 74001 | 21 | **7,750** | 13 | Slow syncs and a narrow link, at 75,000 commands a second: p99 was back in 3 s, and then rose again to 172. Slow syncs and a starved leader, in a rise to 105,000, took 5,100. |
| 74002 | 15 | 100 | 6 | |
| 74003 | 14 | **9,600** | 46 | Two mild faults at 86,000 a second. p99 stayed at 25 to 40 for the whole burst. |
| 74004 | 14 | 200 | 13 | |
| 74005 | 26 | **never** | 80 | A spike of 700 ms in a fault's last two seconds, just after another had ended. Two faults at 108,000 a second took 5,050; the burst alone had taken p99 to 874. |
| 74006 | 16 | 200 | 40 | |
| 74007 | 13 | 50 | 4 | |
| 74008 | 15 | 250 | 2 | |
| 74009 | 13 | 100 | 6 | |
| 74010 | 21 | 850 | 15 | |

The first six waits each include one of the six runs below. The bursts were not run without their faults, and the replicas were not sampled, so no miss is explained.

| Two slow replicas, as in the first section | Healthy p99 | Whole run | Recovery from each pair of faults | Failed |
|---|--:|--:|---|--:|
| First run | 26 | 157 | 900, 4,100, 3,850 | 0 |
| Second | 26 | 312 | 0, 550, 1,050 | 0 |
| Third | **4,433** | 3,075 | 4,400, 0, 0, which mean nothing beside that p99 | **26,415** |

**The third collapsed before its first fault,** failed commands for seven seconds, and had spikes of up to 1.2 s throughout. No answer was wrong, and no lease lost.
The cause is not known. One of `cae2f07e`'s six runs failed commands too, and none of the ten of builds in between, so these runs neither show a regression nor rule one out.

## On ideal links

One run of each build, with no failed command.

| Workload | Healthy p99, old and new | Longest recovery |
|---|---|---|
| Two slow replicas | 13.4, 7.4 | 200, 100 |
| A slow leader | 11.2, 8.5 | 50, 50 |
| A busy host | 25.0, 23.6 | 100, 100 |

The same again, with `a3712bb4` as the new build:

| Workload | Healthy p99, old and new | Whole run | Longest recovery |
|---|---|---|---|
| Two slow replicas | 8.6, 8.1 | 8.9, 9.8 | 150, 150 |
| A slow leader | 8.0, 7.8 | 8.8, 8.6 | 50, 50 |
| A busy host | 26.6, 23.7 | 32.5, 34.5 | 150, 100 |
