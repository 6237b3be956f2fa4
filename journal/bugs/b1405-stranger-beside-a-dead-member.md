# B1405: beside a dead member, a relay or a client still began with a stranger

**Found by** an independent test of the fix for [B1220](b1220-first-cluster-is-a-stranger.md).

**How it showed.** Of three endpoints, one refused connections and one led to another cluster. In two runs, 27 of 80 new clients and 39 of 80 new relays had their puts acknowledged by that stranger. None did if the member was up, or frozen.

**Cause.** The refusal and the stranger's notice came first, and the poll took the one awaited endpoint to be worth one vote. It was worth two, since its cluster advertises the dead one.
Even with all heard, the dead endpoint counted for its cluster but not against the other, so the first in the list won.

**Fix** (`api.Poll.count`). A failed endpoint that nobody has advertised is awaited for as long as any other is. One that a rival advertises counts for that rival. None of 80 clients and none of 80 relays then chose wrongly.

**Cost.** With endpoints that are not advertised, such as three relays of which one is dead, the first call now waits for the second connection too, or for a second if that is silent.
If the dead endpoint is not advertised, it is one against one, which no rule can settle.
An independent test found a further cost. Suppose that two of three endpoints still lead to a former cluster: one to a member that runs but does not serve, and one to a dead member that it advertises.
New clients then wait 10 s for a restored cluster, and do not use one that was founded afresh. They cannot tell that from a stranger beside their own starting cluster. Stop the former member.

**Test.** Two cases of `api.TestAPollChoosesTheClusterOfMostEndpoints` fail without the fix. Its case "the others have failed" had only one failure, and so required this very haste. It now has two.
