# B1220: a relay or a client began with a stranger, and kept it

**Found by** an independent test of the chart's arguments, as plain processes.

**How it showed.** Two clusters each replaced a pod, and one got the address that the other's had. Relays started while the old name was still cached.
9 of 36 read the other cluster's keys, acknowledged puts there, and refused their own two healthy replicas for good. `/readyz` passed.

**Cause.** A relay or a client took the first cluster that it heard serving for its own. [B22](b22-stranger-cluster.md) had admitted that.

**Fix.** Both hold back notices until `api.Poll` has chosen. It does once the endpoints that are still awaited could not outvote a cluster.
An endpoint that a cluster's members advertise counts for it unheard, so with the usual configuration the first notice still decides.
A client holds two connections, so two that agree are enough for it.

Moving later, once a majority is heard, was rejected: writes would be lost meanwhile, and a client whose endpoints are given away one by one would leave its cluster, which is B22.

**An independent attempt to break it** found that replicas which answer but do not serve had no say, since they name no ancestry. After a power cut, one stranger outvoted four.
They now count by their cluster's ID. Beside dead, frozen and restored endpoints, clients and relays had started within 1.1 s.

**What no rule can tell.** If half of the endpoints that answer lead to a stranger, nothing that a client is given says which cluster is meant.
A client can also be misled by two strangers among five endpoints, and its administrative calls before its first notice go unchecked. TLS with names of the cluster's own keeps all those out.

**Cost.** With three endpoints or more that are not advertised, such as relays, the first call waits for the second connection. If all the others are silent, it waits for 1 s, and at a relay for up to 2.

**Tests.** `relay.TestNeitherARelayNorAClientBeginsWithAStrangerAmongItsEndpoints` failed without the fix. `api.TestAPollChoosesTheClusterOfMostEndpoints` has the cases. On real processes none of 36 relays now chose wrongly.
