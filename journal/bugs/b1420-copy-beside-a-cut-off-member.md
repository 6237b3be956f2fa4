# B1420: beside a cut-off member, new clients and relays wrote to a restored copy

**Found by** an independent attempt to break the fix for [B1405](b1405-stranger-beside-a-dead-member.md).

**How it showed.** Of five endpoints, one led to a copy that had been restored from a backup, and one to a member that was cut off. The copy acknowledged the puts of 54 of 520 new clients and relays. At `cae2f07e` it was 63 of 260.

**Cause.** The poll chose the cut-off member's notice, which names no leader, so the copy passed for the successor of a cluster that had none.
Since B1405's fix, the endpoints that such a member advertises were not awaited either.

**Fix** (`api.Poll`). A notice with no leader is chosen only if no other of its cluster has one, or yet may. Advertised endpoints are awaited. None of 780 then went wrong.
To treat every chosen cluster as just led was tried too. It cost 10 s beside a forgotten member.

**Cost.** If no endpoint names a leader and one is silent, the first call waits for a second, or two at a relay.

**Test.** Three cases of `api.TestAPollChoosesTheClusterOfMostEndpoints` fail without the fix.
