# B1042: a leader with a narrow way in was kept

**Found by** chance, [in a test behind a proxy](../larger-target.md). The leader stayed for five minutes, while writes through one follower took 4 s each.

**Cause.** Behind a proxy each connection has its own queue. Only the follower that filled one saw any delay, so there was no verdict.

**Fix.** That follower now [tries detours](../slow-links.md). If they too go slow under its load, on the leg that ends at the leader, it says so in its reports, and the leader hands over.

**Cost.** As a follower, that replica must take the whole log through its narrow way in. Its own clients, who were served well while it led, then depend on its verdict to move them.

**Test.** `scenario.TestALeaderWithNarrowWaysInIsReplaced` fails without the fix. It has a stream of small writes, since those scenarios do not model the pacing of long messages.
