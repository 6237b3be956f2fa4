# B2121: one replica's refusal led to the next one's

**How it showed.** Three tests of `client` failed by chance, in virtual time: `TestOverloadIsKeptAtTheClient` in 4 runs of 2,600, `TestABurstThatDrainsInTimeFailsNoCall` in 4 of 1,062, and `TestAHastyCallDoesNotMakePatientOnesGiveUp` in 2 of 1,061. No release had it.

**A wrong guess.** I first took the limit of 700 writes for one that sat in the tail of a sound distribution, and meant to replace the test. Then I ran it at `ad269896`, before [one window took the place of each connection's throttle](../backlogs.md). The median there was 1,395, and it was now 878. The tests were right.

**Cause.** A refusal narrowed the window to the calls that had been taken, and kept the client away from that replica for 100 to 150 ms. Its share then went to the other replicas, which were full too. Each refused in turn, until the window was one call and the client had nowhere to send it.

**Fix.** The window narrows by one call more. These are 200 runs each. The scenario is the disks' case of `TestALastingOverloadEndsWithItsCause`, whose worst 5 s must reach 19,350 writes a second. Of its first four seeds, only 1 and 4 differ.

| After a refusal, the window is | Writes of the overload: least; median | The burst's time: median; most, of 5 s | The scenario's worst 5 s, in seeds 1 and 4 |
|---|--:|--:|--:|
| The calls that were taken, as before | 693; 875 | 3.5 s; 5.2 s | 20,234; 20,114 |
| The same, but at least two | 237; about 480, in 150 runs | not run | not run |
| Half of those in flight | 989; 1,441 | 2.2 s; 3.6 s | **18,488; 18,630** |
| Two thirds of those taken | 1,038; 1,464 | 2.3 s; 3.5 s | **19,084**; 19,434 |
| **One fewer than were taken** | 1,001; 1,359 | 2.4 s; 4.1 s | 19,864; 20,550 |

Halving is what TCP does, but it cost goodput where windows are wide. One call fewer hardly changes a wide window, so refusals can still follow each other there. That was not measured on real processes.
In 6,000 more runs the burst took at most 4.3 s.

**Tests.** The three are unchanged. `routing.TestARefusalNarrowsTheWindowBelowWhatWasTakenAndItsCallGoesFirst` has the rule.
