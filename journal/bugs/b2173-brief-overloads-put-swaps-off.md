# B2173: brief overloads could put a swap off for good

**How it showed.** In one [full-size run](../standbys.md#at-full-size), the host took over half a core, and p99 rose to 100 ms or more every few seconds. Two voters were slow for 75 s, and neither was swapped.
The leader said that the cluster was overloaded, although the busiest replica used 1.8 of its 3 cores. Later 6,678 commands failed. In the other runs, swaps came 4 to 21 s late.

**Cause.** One interval in which most healthy voters mark a ninth of their answers counts as an overload, and that lasts for 3 s more. Meanwhile a slow voter's time did not merely [stop counting](../standbys.md#when-to-swap). It fell, as if the voter were well.
So each stall cost a swap over 6 s, and with one every 6 s or so it never came. Two slow voters leave no slack, which makes such stalls likelier.

**Fix.** An accused voter's time stands still during an overload. It still falls for a voter that nobody accuses.
The seeds with swaps pass, their four planted bugs are still caught, and `TestNoiseBurstsAndOverloadCauseNoSwap -full-length` sees no swap in two runs of 20 minutes. The lab has not been run with it.

**What it does not help.** Stalls under 3 s apart are one long overload, in which only a silent voter is swapped. With bursts of 400 ms, which fail commands, the test's scenario also sees no swap.
`status` gives the reason while an overload lasts, and an operator can run `member swap`.

**Test.** `scenario.TestBriefOverloadsDoNotPutASwapOffForGood`. A burst of 150 ms comes every 6 s, and a voter's syncs take 100 ms. Without the fix it keeps its vote.
