# B925 and B926: an `accept-risk` that came to nothing spoiled the records, or stopped a working majority

**Found by** an independent test of replication, on real processes.

**How it showed.** The candidate's disk hung, and the cluster later went on in its old history. From then on every restart counted as a reboot (B925).
Or the candidate died with its new term stored. When it returned, three healthy members stopped (B926).

**Cause.** Any term of a later era, in any message, ended the trust in a run and set a floor at that era, which no log of the old one can pass.

**Fix.** `replica/eras.go`. Trust ends only when a run stands or votes in a later era, or sees that it had a leader. That voids its own claim, and sets no floor.
A voter ignores the request unless it too sees that the election is needed and allowed. One that took part goes back to the old era once it sees a confirmed quorum there.
A working replica leaves no floor ahead of its term, which also mends records that are spoiled already (`sim.TestAFloorAheadOfEveryTermDoesNotLast`).

**What failed.** To let the returning member's term spread would have been simpler, but begins a new history long after the operator's word has lapsed. The first model let a member go back
to any leader's term, and a cluster was then founded again (`BUG_ERA_ABANDONED_FOR_ANY_LEADER`). So the quorum must be confirmed in that very term.

**Cost.** A member that stood or voted counts as rebooted until it is confirmed again, since it cannot know that the election was lost. If that leaves no majority, the cluster waits for every member, or for `accept-risk` again, and begins the new history.

**Tests.** `sim.TestARiskThatCameToNothingSpoilsNoRecord` and `sim.TestAMemberThatReturnsFromARiskThatCameToNothingDisturbsNobody`, which fail without the fix.

**An independent attempt to break it** killed or paused the candidate at several moments, at cluster versions 2 and 3, and found nothing. A rolling upgrade mended records that the last release had spoiled.
