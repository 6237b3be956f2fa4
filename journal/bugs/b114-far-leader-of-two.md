# B114: the leader of two could not be removed if the other was distant

**Found by** an independent test of the fix for [B47](b47-removals.md), which caused it.

**How it showed.** With a round trip of 300 ms or more, every `member replace` timed out, and there was an election every 2 s.

**Cause.** The leader held its log still for 260 ms at most. By the time that the heir asked for its vote it had logged more, and refused.

**Fix.** For this hand-over it waits longer, by twice the heir's round trip and sync, up to 2 s. `move-leader` keeps its short pause, and so may still fail between such members.

**Cost.** A hand-over that fails holds writes up for that much longer.

**Test.** `sim.TestTheLeaderOfTwoIsRemovedThoughTheOtherIsDistant`, which fails without the fix.
