# B190: `member replace a a` in a cluster of one waited for good

**Found by** an independent test of the operator's tools.

**How it showed.** The flags that it printed named no other member, so the newcomer ignored the cluster's calls.

**Cause.** `--initial-cluster` cannot name two members alike, and since the fix for B6 it must name one besides the newcomer.

**Fix.** `member add` and `member replace` refuse that name before they change anything, and say why.

**Cost.** A cluster of one cannot keep its member's name when it moves this way, as it could at `db2dd87`. Moving the data folder, with `etcdctl member update`, keeps it.

**Test.** `steadyhand.TestANewcomerMayNotHaveTheNameOfTheOnlyMember` fails without the fix. The script that first showed it now stops at that refusal.
