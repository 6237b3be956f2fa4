# B22: a client or a relay moves to an unrelated cluster

**Found by** an independent test of the documents' own warnings.

**How it showed.** Members were replaced and their addresses used again. After a 3 s outage, a relay or the native client read from and wrote to
the other cluster, and stayed there. One address was enough if it led to a wiped founder, which has the same cluster ID.

**Cause.** Nothing told a restored cluster from a stranger, so any other history with a leader could replace one without.

**Fix.** A restore records the names of the histories that it came from, up to eight, and notices carry them. Beside the old conditions, a client or a relay
now moves only to its own cluster after `accept-risk`, to a descendant, or to a descendant of one of its ancestors, which is a restore done again.
It never goes back to an ancestor. `SetEndpoints` with wholly new endpoints is the application's word, and lifts the rule.

A client takes the first cluster that it hears serving for its own, so one that *starts* with a stranger's address can still be wrong. A copy restored from the
same backups cannot be told from a successor. Clients built before this change, and any client of older replicas, keep the old rule.
The native client's gRPC calls were mended later ([B115](b115-grpc-stranger.md)).

**Cost.** A field in the lineage, so 8 bytes for each ancestor on every message between replicas, and one in notices. After a cluster is
founded afresh or imported again, running relays and native clients must be restarted. Their logs say so.

**Test.** `relay.TestNeitherARelayNorAClientMovesToAStranger` and `api.TestOnlyARestoreMaySucceedACluster`. Two tests had an unrelated, empty
cluster stand in for a restored one, which is this bug: `TestARelayFollowsItsEndpointsToANewCluster` and
`TestARelayLeavesAForgottenMemberAndTellsItsClients`. They now restore a backup of the empty cluster, and check the same.
