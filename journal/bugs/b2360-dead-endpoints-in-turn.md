# B2360: a client or a sidecar kept dialling dead relays, and never the live ones

**Found by** an independent test of sidecars, on real processes. With seven relays of eight frozen, 6 to 11 sidecars of 30 lost their leases, and were still stuck after 200 s. With eight of sixteen powered off, 11 to 14 Go clients of 1,500 lost theirs.

**Cause.** A client dialled the first endpoint, in its fixed order, that was past its delay of at most 1 s. Its dials were rationed to one in 5 s, so the same few were always due again.
The same happened if those endpoints answered but could not serve.

**Fix.** Among equals, the endpoint that has waited longest for another try goes first. That alone would need over a minute for sixteen, so while nothing answers at all, each endpoint also has one free dial in 30 s.
If the connections were closed, as when a whole fleet reconnects, at most four such dials are under way, and each has its full time. If they fell silent, one more begins every 400 ms.

A sweep was not allowed while endpoints answer but do not serve. Every relay does that when the cluster is down, and each client of a fleet would then make a handshake with each relay.

**Cost.** In an outage that silences everything, a client of sixteen endpoints makes at most 16 more dials in 30 s.

**Tests.** `routing.TestAClientFindsTheLastLiveEndpointWellWithinATTL` allows 6.5 s for one of sixteen, and `routing.TestEveryEndpointIsTriedBeforeAnyIsTriedAgain` has the order. Without the fix, one of eight had not been found after a minute.
