# A late piece is raced, and never given up by the clock

**Problem.** A replica that catches up must leave a donor that gives nothing, and must not leave one whose piece is only slow to make, or is queued on the replica's own narrow link.
A clock cannot tell these apart. Each guess had bred another: `patience`, `grace`, `drain`, `flowing`, `donorHeard`, `overtaken` and `passOverFollowers`.
About 2 seeds in 15,000 of `sim.TestSeedsWithUselessDonors` still missed their 30 s ([B1766 and B1767](bugs/b1765-trickle-hides-silence.md)).

**Design.** All seven are deleted. Three rules remain, and the last two rest on evidence.

1. **Trials** say whom to prefer, as before. A donor that is to be left gets no more credit, and the next is asked once the rest has come. That wastes nothing.
2. **A late piece is also asked of rivals,** one more for each path's patience, followers first. Whoever delivers it first is the donor. Nothing else makes a fetcher give up what is on its way.
3. **A marker shows a loss.** The receiver sends a check, and the donor answers on the same connection with the number of its next piece.

While bytes are arriving, a rival is first asked only for a marker. On the replica's own link, that queues behind the donor's piece and loses, at a cost of under 100 bytes.

A donor sends a marker only when it is asked, and an older one ignores the question. So this needs no cluster version. Among older donors, a trickle or a lost last piece can still cost 10 s.

## Results

All are from the simulator, and each figure is of one run.

| | Before | Now |
|---|--:|--:|
| The longest of 108 catch-ups beside useless followers | 6.9 s | 1.6 s |
| Seeds from 106000 that missed their 30 s | 1 of 1,000 | 0 of 4,000, of which 4 took over 5 s |
| A leader loses 20 ms of pieces, beside three followers that trickle | 12.7 s | under 0.5 s |

Those seeds ran before the last change to the window. The final code then passed 3,000 from 94802607857000, of which 2 took over 5 s. That is too few to show a rate below 2 in 15,000, so the scripted tests are the better evidence.

Seconds for one copy through one shared queue, over TCP, while writes take a tenth of the link:

| Link, round trip, state | Before | Now |
|---|--:|--:|
| 0.25 Mbit/s, near, 4 MB | over 1,500 | over 1,500 |
| 0.5 Mbit/s, near, 4 MB | 153 | 131 |
| 1 Mbit/s, near, 4 MB | 56 | 49 |
| 1 Mbit/s, near, 16 MB | 204 | 191 |
| 1 Mbit/s, 300 ms, 4 MB | 57 | 54 |
| 2 Mbit/s, near, 16 MB | 93 | 85 |
| 10 Mbit/s, near or 300 ms, 17.5 MB | 17, 26 | 17, 26 |
| 50 Mbit/s, 300 ms, 32.5 MB | 11 | 11 |

At 0.25 Mbit/s a copy still hardly moves. At 0.5 Mbit/s it gets half of the link, so other messages take about 25 kB/s, and the writes take the rest. One earlier version took 1,013 s there, by what was not traced.

## What failed on the way

| Tried | Result |
|---|---|
| A probe that only measures a rate | Not built. One small piece measures mostly latency, and a paced donor's first piece is always fast. |
| Asking each rival for a whole piece at once | On a link of 2 kB/s, three lost races and their markers used up all that the writes left. The replica had applied 242 entries of 295 after 30 s. Hence the marker first. |
| A rest that doubled with each lost race | The first few races were still too many for that link. A rival now rests until a piece is twice as late as its own answer was. |
| Ending the race when the donor's marker showed a loss | A follower that loses all large pieces then beat the leader for ever, since its marker came before the leader had read its disk. A race now ends only when the piece comes. |
| Trusting that no credit means nothing on its way | A donor made four chunks at once, each far longer than was asked for, so a change of donor threw them away: 16 MB took over 90 s at 2 Mbit/s. A donor now counts by the length of its last chunk. |
| That fix alone | The overrun had hidden that a window can be under one chunk. At 1 Mbit/s and 300 ms, a copy took 71 s. The window now exceeds the last piece. |

One test of a full disk had passed only because the choice of donor was made twice, and so went round to a follower. Among equals, a follower is now preferred by rule.

`scenario.TestALimitThatIsNoLongerSharedKeepsNoLeader` failed with this change, as it had with the last. Of 20 seeds, 7 failed with the change and 7 without: it was [B1152](bugs/b1151-limit-no-longer-shared.md), and its two seeds had been lucky.
The test was left alone, and this waited for [the link's owner](link-owner.md), with which all 20 passed.

**Cost.** A piece that is over 100 ms late draws one more piece from another peer, which in a cluster of three is the leader.

**Tests.** `catchup/race_test.go` runs real donors over modelled links. With the old rules, its tests of B1766, of B1767 and of the narrowest link fail.
