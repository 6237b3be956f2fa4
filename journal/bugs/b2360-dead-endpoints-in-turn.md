# B2360: a client or a sidecar kept dialling dead relays, and never the live ones

**Found by** an independent test of sidecars, on real processes. With seven relays of eight frozen, 6 to 11 sidecars of 30 lost their leases, and were still stuck after 200 s. With eight of sixteen powered off, 11 to 14 Go clients of 1,500 lost theirs.

**Cause.** A client dialled the first endpoint, in its fixed order, that was past its delay of at most 1 s. Its dials were rationed to one in 5 s, so the same few were always due again.
The same happened if those endpoints answered but could not serve.

**Fix.** Among equals, the endpoint that has waited longest for another try goes first. That alone would need over a minute for sixteen, so while no connection leads to a leader, each endpoint also has one free dial, and one begins every 400 ms.
If the connections were closed, as when a whole fleet reconnects, at most four are under way, and each has its full time.

**A wrong guess.** At first there was no such sweep while endpoints answered but did not serve, since every relay does that when the cluster is down. B2461 showed that it is needed there too.

**Cost.** In a long outage of the whole cluster, each client makes one more connection to each of its endpoints.

**Tests.** `routing.TestAClientFindsTheLastLiveEndpointWellWithinATTL` allows 6.5 s for one of sixteen, and `routing.TestEveryEndpointIsTriedBeforeAnyIsTriedAgain` has the order. Without the fix, one of eight had not been found after a minute.

## B2461

**Found by** another independent test. Relays that were cut off from the replicas still answered their clients. With seven of eight so, about 150 clients of 600 lost a lease of 10 s. With two of three, 107 and 211 lost one of 3 s.

**Cause.** The first is B2360, with dials that succeed. In the second, a relay said that it was serving until its own links had been silent for 2.5 s.

**Fix.** A relay whose endpoints have all ignored a ping for 200 ms names itself as slow in its notices, so Steadyhand's clients and sidecars look for another. It refuses nothing for that, and etcd's clients see no change.

**Cost.** If all replicas pause for half a second, each such client may dial a few more relays, out of its ration.

**Tests.** `routing.TestAClientPassesEndpointsThatAnswerAndCannotServe` and `wholenode.TestShortLeasesOutliveRelaysThatAreCutOffFromTheReplicas`.
