# B2351: five intact voters waited for two standbys that their flags named

**Found by** an independent test of swaps, on real processes.

**How it showed.** The operator had brought `--initial-cluster` up to date, so that it named the two standbys. After a power cut all five voters returned, and the standbys did not. The cluster stayed stopped.

**Cause.** Any two absent learners in the flags were evidence of a later cluster, and standbys were counted among them. But standbys have a rule of their own, which is exact, and lets five voters go on without two.

**Fix.** Standbys that the disk knows are left to that rule. They still count if the flags also name a member that the disk does not know, or [an absent learner](b2510-gaps-in-the-rule-on-growth.md), since that shows a change which is no swap. They also count beside one or two voters, where that rule does not apply.

**Cost.** None.

**Test.** `sim.TestIntactVotersDoNotWaitForAbsentStandbysThatTheirFlagsName`.
