# B2366: a sidecar ended a new watch in an outage, and lost a client that follows the members

**Found by** three independent tests, on real processes.

**A new watch** ended with `Unavailable` within 2 s, while calls were held. A relay that reaches no replica lets such streams go, so that their clients can try another, and package `feeds` did not know that it was in a sidecar. A sidecar now lets no stream go.

**A client with `AutoSyncInterval`** swapped its sidecar for the replicas' URLs, for which it had no certificate. A sidecar's list of members now gives each member the sidecar's own client URLs, as etcd's proxy gives its own. The names, IDs and peer URLs are unchanged.

**Cost.** A tool that wants the replicas' client URLs, such as `etcdctl endpoint status --cluster`, must ask a replica or an ordinary relay.

**Tests.** `wholenode.TestASidecarHoldsANewWatchThroughAnOutage` and `wholenode.TestAClientThatFollowsTheMembersStaysWithItsSidecar` fail without the fixes.
