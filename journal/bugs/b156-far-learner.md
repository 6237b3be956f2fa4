# B156: a new member over 100 ms away was never promoted while anyone wrote

**Found by** an independent test of the core, with one machine behind a long link.

**How it showed.** At a round trip of 150 ms and 100 small puts a second, a newcomer served, 8 entries behind, but stayed a learner. MemberPromote said that it was not in sync.

**Cause.** A learner was in step if it had acknowledged all that the leader applied over 100 ms ago. An acknowledgement is always a round trip old.

**Fix.** The limit is 100 ms and twice the learner's shortest round trip, as it is for a laggard. The leader's record of its own progress, by which lag is measured,
covered as little as a second under load, so that any lag would have passed such a limit. It now covers at least four.

**Cost.** None.

**Test.** `sim.TestAFarLearnerIsPromotedUnderLoad`, at 150 ms, 500 ms and 1 s. `sim.TestAFarLearnerWithASlowDiskIsNotPromoted` checks that only distance is excused.
