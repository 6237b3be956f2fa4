# B2471: a second import of one file gave out revisions again

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster was imported, took 120,000 writes a second for 15 s, and was imported afresh from the same file. The second cluster's first write was 648,759 below a revision that the first had acknowledged.

**Cause.** [The short jump](b1501-move-reuses-revisions.md) grew by 62,500 a second, which was the pace of the blind jump that it borrows. Five replicas have taken 400,000 writes a second.

## Options

A move knows only its file and the clock, so its end must grow at least as fast as a cluster can write. Lua's 14 digits then last [only so long](b1531-revisions-too-long-for-lua.md).

| Option | Verdict |
|---|---|
| Count from when the file was saved | etcd's snapshot has no time, and a move that is begun afresh usually has a newer file. |
| A million a second, as in a restore | 15 digits in February 2029. |
| A faster pace only from 2027 on | It gains eleven months, for a second epoch to explain. |
| **625,000 a second since 2026** | Chosen. It is above the target of 600,000 writes a second. |

**Fix.** The leader logs ten times the microseconds since 2026, and an export uses the same number. The replicated rule is unchanged, so no cluster version is needed.
In August 2031 that number would pass for a time of day and run ahead of the real one. From then on a move jumps to the clock, as a restore does.

**Cost.** One move ends at 2.1 x 10^13 in January 2027, where it ended at 3.1 x 10^12, and reaches 15 digits in January 2031. Moves add up, so four fit in 14 digits now, and two until 2028.
Clients in Lua then need `--keep-revisions --bump-revision N`, as after a restore. A file that this release has moved must not be moved again by 0.6.0, whose jump ends lower.

A jump by a wrong clock keeps its pace of 62,500 a second. It is warned of, and promises no order.

**Test.** `store.TestAShortJumpPassesTheSourceAndEveryEarlierMove`, now at 600,000 writes a second, and `store.TestShortJumpsStayInOrderAndBehindTheClockAsTheYearsPass`. Both failed without the fix.
