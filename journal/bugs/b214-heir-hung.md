# B214: the leader of two turned its clients away for an heir whose disk had hung

**Found by** an independent test of the fix for [B148](b148-far-removal-times-out.md), which caused it.

**How it showed.** The leader of two was to be removed just as the other's disk hung. The removal timed out, as it must, but 24 serializable reads at the leader failed too.

**Cause.** The leader began to drain as soon as it invited its heir, with no sign that the heir could take over.

**Fix.** It begins when the heir asks for its vote, which the heir does only after a sync. The news still travels with the vote, so the removal needs no more round trips.

**Cost.** None. A disk that hangs just after that sync still has the old effect.

**Test.** `sim.TestTheLeaderOfTwoKeepsItsClientsIfItsHeirCannotTakeOver`, which fails without the fix.
