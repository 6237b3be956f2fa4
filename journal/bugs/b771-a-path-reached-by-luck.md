# B771: a required path of the simulator was reached only by luck

**Problem.** `sim.TestSeedsWithRanges` failed at `7522bf83`. No promise was broken, but in none of its 400 seeds did a process end during a deletion. At `8f1d38b1` two did.
A deletion is over in a few turns, and no fault waits for one, so any change of timing could lose those two. The change that did was not traced.

**Options.** Other seeds, or more of them, would be the same luck. Making the ordinary faults wait for a deletion would change all 400 runs. Neither was built.

**Chosen.** Those runs are as they were, with the same checks. That one requirement has moved to `sim.TestProcessesEndDuringDeletions`, which has the same load and faults, and also kills replicas that are deleting, or cuts their power.
It requires 20 such ends in 20 seeds, and gets 171, with no violation. It takes 8 s of one busy core.
