# B1006: leaders kept changing when the load overloaded every link

**Found by** an independent test of the detours round slow links.

**How it showed.** Every replica's link was narrowed to 200 Mbit/s, both ways, under eight puts of 1 MB a second. The leader changed once or twice a second, and many calls failed. `cae2f07e` did the same.
In the simulator small writes do it too.

**Cause.** Three guards each failed.

- A leader is kept for a limit that all links share only if none has *ever* done better. These all had, before they narrowed. The wait for a large write ends on the same evidence.
- Under bursts a link of 200 Mbit/s reads as anything from 1 to 640, so each leader's seemed to have just narrowed.
- The budget spares no leader that carries under half of what one lately has, or loses 5% of the packets sent to it. The changes themselves halved the throughput, and a full way in drops packets.

**Fix.** Count verdicts, and not rates. Once as many leaders in a row as make a quorum have been accused while their links were full, that is more than can be sick, and the last stays.
Nor does it hand over for slow links. It goes if it is far later or lossier than the others were, if another link now carries twice as much, or after 16 s.
Meanwhile the followers take turns at testing their links. No message changes.

| Changes of leader | Before | After |
|---|--:|--:|
| Real replicas, as above, for 22 s | 25, 50, 63 | 3 |
| Simulated for 30 s: large writes, 200 Mbit/s both ways | 23 | 2 to 3 |
| Large writes, 100 Mbit/s outwards | 20 | 4 to 5 |
| Small writes, 50 Mbit/s outwards | 20 | 3 to 6 |

The simulator ran one seed before, and four after. The real runs shared a busy machine. Those before failed 1,270 to 2,520 calls each, and the one after none.
That is not assured, since the load is more than the links can carry: with an earlier form of the fix, one run of two failed 471.

**Tried.**

- *Closing the budget's exemptions one by one:* halved throughput counts once in a row, and a change has helped only if its heir had no verdict at all. That left 9 changes on real replicas, and 10 to 14 in the simulator.
  Each replica's row was ended by something else, since it knows only of the changes that it wanted.
- *Counting different leaders.* Two took turns, since the rest were behind: 11 changes.
- *Counting a leader that sends a large write, though its link is not full.* One with 100 ms of delay then stayed after the links had mended.
- *No tests of links.* A mended follower mostly shows its width by feeding a laggard. At 220 Mbit/s two seeds of six needed the tests.

**Cost.** While every link is overloaded, the leader still changes every 16 s, and each follower sends padding every 2.5 s until its link reads as full.
If the others' links then mend, but to under twice the leader's, it stays for the rest of its 16 s.

**Test.** `scenario.TestLeadersStopChangingWhenEveryLinkIsOverloaded` has the three simulated rows, and allows six changes. `TestAnOverloadOfEveryLinkKeepsNoLeaderOnceTheOthersHaveMended` guards the other side.
Quotas, slow cores, loss or slow disks on three or five replicas set off no such chain: twelve simulated runs of 20 s had at most four changes.
