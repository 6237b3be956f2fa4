# B296: one replica that was not told of a skip stopped the whole cluster

**Found by** an independent test of the fix for [B293](b293-lagging-replica-lacks-word.md), which caused it.

**How it showed.** Two replicas were told to skip a put. The third had survived it, was not told, and came to lead. All three stopped, and each said to empty its data folder.
So they did when only the leader was told of a second skip. A lagging replica with the right words also stopped, if the revisions dipped and recovered.

**Cause.** A replica held itself to the revisions of any leader, whatever that had skipped, and needed no majority to stop.

**Fix.** It does so only if the leader had skipped just the same commands. Other differences are left to the hashes, as before. A replica that stops so now says to check the flag, and not to empty its folder.

**Cost.** A lagging replica that lacks a word stops a little later: when a leader logs its revision after the repair.

**Test.** `store.TestALeaderWithOtherSkipsStopsNobodyByItself` fails without the fix. B293's test now has that later entry.
