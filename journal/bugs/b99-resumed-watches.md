# B99: Moving a watch ended it as compacted, or stopped its notices

**Found by** an independent test of the clients.

**How it showed.** After a Compact and a follower's pause of 300 ms, a third of the quiet watches of our client, and of a relay, ended as compacted. On an idle cluster, moved watches got no more periodic notices.

**Cause.** A moved watch starts from its last probe, up to 2 s old, and a replica refuses any start before a client's Compact, as etcd does. It also sends no notice to a watch that starts after the present revision.

**Fix.** The client and the relay mark a watch that they move. For such a watch a Compact counts as trimming does: it goes on if the surviving records prove that it missed nothing. It gets its notices too. Asking the old replica for progress first would not do, since that is the one that has stopped.

A watch still ends as compacted if one of its keys was written twice, and then compacted, between its replica's stopping and its move.

**Cost.** Protocol: field 95 of `WatchCreateRequest`, which older replicas pass over.

**Test.** `watch.TestAMovedWatchOutlivesACompactionThatTookNothingOfIts`, `client.TestQuietWatchKeepsItsPlaceFreshUnseen` (one check added), `relay.TestStreamsAndWaitersOutliveTheirVoters`.
