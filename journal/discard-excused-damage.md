# The simulator excused too much damage

**Problem.** A replica may give up its checkpoints to make room for a copy, and a restart before the copy ends rightly finds damage.
The simulator excused that with its mark for a flipped bit, which is never cleared. So it accepted any later damage on that machine, the log's too. This was found by reading.

**Now** the excuse belongs to the disk, and to copies taken of it meanwhile. It covers only reports about checkpoints, and ends with the next committed checkpoint or undamaged start.

**Test.** `sim.TestDiscardedCheckpointsExcuseDamageOnlyUntilTheCopyEnds` cuts the power at several points of such a copy, and then takes a checkpoint away. It fails with the old excuse.
