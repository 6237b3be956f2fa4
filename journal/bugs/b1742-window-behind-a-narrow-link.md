# B1742: behind its own narrow link, a replica asked for 16 MB and threw it away

**Found by** an independent attempt to break the fix of [B1510](b1510-useless-donor.md), which timed copies over simulated TCP before and after that fix.

**How it showed.** Through one queue of 1 Mbit/s, a copy of 16 MB took 389 s and moved 49 MB. It was wasteful before that fix too, but less so.

**Cause.** The first donor failed its trial, as any would. The queue made the next one seem 173 ms away, and a donor of unknown rate gets a whole window for its distance: 16 MB.
That donor failed too, and was left after 10 s. Its 14 MB still had to cross, and were dropped on arrival.

**Fix.** Once a donor has trickled, a new one starts with the least window, which grows with what it delivers. Silent donors do not count, since they say nothing about this replica's link.

Seconds for one simulated copy at three replicas, while writes take a tenth of the link:

| Link, round trip, state | Before B1510's fix | With it | Now |
|---|--:|--:|--:|
| 1 Mbit/s, near, 4 MB | 49 | 75 | 57 |
| 1 Mbit/s, near, 16 MB | 318 | 389 | 205 |
| 1 Mbit/s, 300 ms, 4 MB | 52 | 77 | 60 |
| 2 Mbit/s, near, 16 MB | 100 | 128 | 93 |
| 10 Mbit/s, near, 17.5 MB | 17 | 17 | 17 |
| 10 Mbit/s, 300 ms, 17.5 MB | 22 | 21 | **25** |
| 50 Mbit/s, 300 ms, 32.5 MB | 14 | 11 | 11 |
| 0.25 Mbit/s, near, 4 MB | 1,277 | over 1,500 | **over 1,500** |

**Cost.** A far donor's window takes some round trips to grow, which is the 4 s at 10 Mbit/s. To use an abandoned stream's pieces would waste nothing, but a copy would then need two cursors. That was not built.

**Left.** At 0.25 Mbit/s a copy hardly moves, with or without these fixes. At 1 Mbit/s about 28 kB/s of what crossed was not pieces, which would nearly fill that link. What those messages are was not examined.

**Test.** `sim.TestACopyThroughOneNarrowQueueAbandonsLittle`, which fails without the fix.
