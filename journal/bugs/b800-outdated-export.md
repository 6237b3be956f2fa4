# B800: an outdated program advised emptying a sound folder

**Found by** seed 947021930 of `TestSeedsWithUpgrades`. It was the only one to fail of 168,000 fresh seeds: 24,000 of each of seven kinds, from 947000001.
The first 63,000 ran at `69d81463`, and the rest at `7fac2bf7`. The first 147,000 passed.

**How it showed.** A lone member was given its old program just after a finalize, and was stopped as it applied that entry. Its store halted there, and so refused the export for the last checkpoint.
The replica took any such refusal for a wrong state, and logged "empty its data folder". Nothing was written or lost, but that advice would have cost a lone member its data.

**Fix.** A refusal from a store that has halted at a newer version now only ends the run, as outdated.

**Test.** `sim.TestAnOutdatedProgramDoesNotTakeItsStateForWrong` replays the seed, which fails without the fix. The fix changes only a path that fails a seed, so the other seeds run as before.
