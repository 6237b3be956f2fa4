# B106: a dead replica's accusations kept a link from its detour

**Found by** a reading of the code, and then shown in the simulator.

**How it showed.** One of five replicas died while it accused another. When two of that one's links broke later, it got no detour, and stayed cut off.

**Cause.** No detour is made for a replica that a quorum finds slow to reach. `slowOnMostLinks` counted each peer's last report, however old.

**Fix.** It counts only peers that are present, as verdicts do.

**Cost.** None.

**Test.** `sim.TestTheDeadKeepNoLinkFromItsDetour`.
