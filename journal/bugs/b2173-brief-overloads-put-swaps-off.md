# B2173, open: brief overloads can put a swap off for good

**How it shows.** In one [full-size run](../standbys.md#at-full-size), the host took over half a core, and p99 rose to 100 ms or more every few seconds. Two voters were slow for 75 s, and neither was swapped.
The leader said that the cluster was overloaded, although the busiest replica used 1.8 of its 3 cores. Later 6,678 commands failed. In the other runs, swaps came 4 to 21 s late.

**Cause.** One interval in which most healthy voters mark a ninth of their answers counts as an overload, and that lasts for 3 s more. Meanwhile a slow voter's time does not merely [stop counting](../standbys.md#when-to-swap). It falls, as if the voter were well.
So each stall costs a swap over 6 s, and with one every 6 s or so it never comes. Two slow voters leave no slack, which makes such stalls likelier.

**Test.** `scenario.TestBriefOverloadsDoNotPutASwapOffForGood`. A burst of 150 ms comes every 6 s, no command fails, and a voter whose syncs take 100 ms keeps its vote.

**What would close it.** With [this patch](../data/b2173-time-stands-still.patch), an accused voter's time stands still during an overload, and that test sees its swap.
It changes when swaps begin, so it needs the seeds with swaps, their planted bugs, and `TestNoiseBurstsAndOverloadCauseNoSwap -full-length`. Those have not been run with it, nor has the lab.
It would not help if the stalls are under 3 s apart. With bursts of 400 ms, which fail commands, the test saw no swap with it either.

**Meanwhile** `status` gives the reason while an overload lasts, and an operator can run `member swap`.
