# What the sweep found in the new design

**The first [sweep](sweep-cells.md) since [the redesign](who-leads.md) found two regressions, and both are mended.** Two hung disks kept their clients after the leader had stopped sending them entries.
And a millisecond of delay on two replicas doubled p99 without a verdict. **Even so, the next pass was worse than the old code:** on busy hosts 17 cells missed the 5 s, against 8.
That led to [a third](#every-store-grows-at-once), a burst of page faults on all replicas at once. With it mended, and on quieter hosts, 4 cells missed against 5.

Each cell ran once for `a2e84b2` and once for `9e4ca84`, one after the other on the same machine ([raw](data/sweep-first.txt)). No command failed in either.

| | `9e4ca84` | `a2e84b2` |
|---|--:|--:|
| Cells that recovered in 5 s; in 500 ms | 125; 120 | 121; 116 |
| Stalled, over all cells | 14.5 s | 7.9 s |
| CPU-seconds that the hosts took | 360 | 160 |

| Cell that was worse | Cause |
|---|---|
| Hung fsync on both, steady: 1.8 s stalled | Ours: see below. It stalled again on nine machines of nine. |
| 1 ms of delay on both, steady and intermittent: never recovered | Ours: see below. |
| CPU 20% on a follower, intermittent; 2% loss on both, intermittent | p99 rose in just the seconds in which the host took 1 to 2 cores. The old code's one miss was alike. |
| fsync +3 ms on both, steady: 5.6 s | One second had a p99 of 65 ms, with no steal and no verdict. The cause is not known. Both commits had such seconds before any fault, in three or four cells each. |

## A hung disk fills its window

[Slow disks keep their clients](late-seconds.md), since they answer from memory. But the leader sends a follower only 64 MB, or 8,192 appends, that it has not acknowledged, and a hung disk acknowledges nothing.
After 4.5 s at this load, or 1 s at full load, the replica got entries only by falling 100 ms behind and fetching them. Each fetch cleared the evidence of lag, so its clients stayed or came back, and p99 stood at 60 to 160 ms.
With one such replica the sweep showed nothing, probably because hedges covered it.

| Option | Verdict |
|---|---|
| A larger window | Not built. It would pass this cell, and only put the trouble off. |
| A verdict stays harmful once its replica has lagged | Not built. It acts after the harm, and a moment's lag in a change of leader would cost two doors for the whole fault. |
| A sync of over half a second is harmful | Not built. The time that the window lasts depends on the load. |
| **The replica reports that its backlog is three quarters of the window** | Chosen. Its clients leave before anything is late, and stay away until the verdict ends. |

| Stalled, s | Without | With |
|---|---|---|
| `scenario.TestHungDisksStallNobodyOnceTheirWindowsAreFull`, 1 KB values, two seeds | 1.3, 1.8 | 0, 0 |
| The same with small values, which needs the count of appends | 2.0, 1.9 | 0, 0 |
| The cell, on two sets of nine machines ([raw](data/sweep-trials.txt)) | 1.7 to 11.7 | 0 on eight, and 0.2 |

The first set had far more steal, but its two machines with none stalled for 2.3 and 7.4 s.

## A pair meets a delay four times

[The rule for a longer path](links.md) asks for half the p99 of a write, since a write crosses the leader's links twice. Through a delayed door it crosses that one's twice as well.
On these machines the rule wanted 1.4 to 4 ms, the quickest reply rose by 1.2, and p99 went from 4.3 to 10. The old code accused at 0.5 ms, which on separate machines [deposed healthy leaders](detector.md).

So the margin is lower only when **two** replicas' quickest replies have both risen, and a quorum's have not. A leader's own traffic lengthens only one replica's.

| Margin for a pair | Machines on which the steady cell changed its leader |
|---|--:|
| None | 1 of 5, which had 76 CPU-seconds stolen |
| Half the usual one, and a quorum's round trip at that moment | 5 of 9 |
| A quarter, and twice a quorum's average | 6 of 10 |
| **A quarter, and a quorum's average** | 10 of 10 |
| `9e4ca84` | 10 of 10 |

Each row had machines of its own. With the chosen margin the intermittent cell changed its leader on five machines of ten, and missed the 5 s on two, whose hosts took 43 and 60 CPU-seconds. The old code changed its leader on nine of nine.
On the same ten machines, load that crept to 75,000 a second, which overloaded eight of them, never made a pair.

| Rule | Without it |
|---|---|
| The pair's margin | `scenario.TestAMildDelayOnAPairIsLeftBehind`: 1.2 and 1.4 ms never recover |
| It is at least a quorum's average | `TestNobodyIsAccusedInGoodHealth`: 20 verdicts between zones |
| A quorum's paths are unchanged | The same: 5 verdicts |

**Wrong guess.** That the margin had only to be halved. The healthy replicas' round trips are far from steady, and whenever one of them was slow for a moment the spell began again.

## Every store grows at once

[The second pass](data/sweep-record.txt), at `a096621`, met hosts that took nine times as much. The hung pair stalled for 0 ms. But at like steal the settled p99 was 12 to 26% above the old code's, and 17 cells missed against 8.
On quiet hosts each second's median p99 was the same for both, except in seconds 14 and 20. Seconds 2 and 8 were high for both.

Those are the seconds in which the store takes a new region, which it does at the same entry on every replica. [The faults were meant to be spread](healthy-tail.md) over a quarter of a second. But `085a00b` halved regions to 32 MiB,
so they came twice as often, and their 16 pieces had 125 ms of pauses. A log line showed that a piece takes 0.1 ms if the host has the memory mapped, and 5 ms if not. Five replicas then keep several of the 8 cores in the kernel together.
The measure makes it worse: the healthy window holds at most one such burst, and the settled one two.

A region is not needed until the one before it is used up. So its faults are now spread over half the time that the last one lasted, up to 4 s, and the rest are taken at once if the store gets there sooner (`c43858b`).

The builds ran the sweep's load with no fault, in rotating order on 16 machines ([raw](data/sweep-growth.txt)). This is a run's p99 against `9e4ca84`'s, fitted for steal and machine, to within about 3 points.

| Build | Round 1 | 2 | 3 | 5 | Seconds 8, 14 and 20, all rounds |
|---|--:|--:|--:|--:|--:|
| Unchanged | +21% | +21% | +13% | +2% | +18% |
| **Faults spread** | | +17% | +5% | -8% | -3% |
| No spare processors | +15% | | | | +26% |
| The heap grows by 640 MiB, not 80 | +6% | +6% | | | -3% |
| The heap is touched only up to its goal | | | +12% | | +27% |
| Spread, and each heap's growth drawn at random | | 0% | | -8% | -9% |
| The same, and the uplink not sampled | | | | -4% | -6% |

So spreading gains 5 to 9 points by itself. Random growth was not kept: its gain was in the smallest round, of seven runs or so a build, and did not repeat.

**Wrong guess.** That collections recurred every 6 s. They come every 4 s on a follower and every 2 s on the leader. A larger heap does hide the bursts, and we did not establish why.
A small one gives pages back, which the host may unmap before the store takes them. It was not chosen, since it costs 560 MiB a replica, and gained nothing clear once the faults were spread.

[The third pass](sweep-cells.md) then had 4 misses against 5, and no high seconds. Its hosts took half as much as the second's, and steal rose by half a core in only 8 and 4 cells, against 26 and 24.
**So it does not show that the bursts explain all of 17 against 8.** Its driver was also written anew, with the same program for touching memory.

## What is still wrong

- **The replicas use 4 to 6% more CPU, and p50 is 4% higher.** It is not the collections or the spare processors. Half came between `eda0952` and `2203be3`. A profile shows the uplink's sampling at 1%, and the rest spread over the loop.
- **A leader is sometimes replaced with no fault,** nearly always in a new cluster's first second, just after the keys are stored: in 23 of 404 runs, against none of 86.
  It was 15 of 194 with the faults spread, and 8 of 210 without. That may be chance, and was not looked into.
- **Mild delay on a busy host** still draws no verdict, or a late one. At 1 ms the leader stayed in two cells of four, and at 5 ms in spells it stayed once, with over a core stolen. The old code's fixed 0.5 ms found it, at the price of deposing healthy leaders.
- **The generators differ.** At this load the old one collects at about second 19, inside the settled window, and the new one at about 12, outside it. That favours the new code in every pass.
