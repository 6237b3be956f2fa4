# B1064: behind two relays, a wait did not outlive its JWT

**Found by** an independent test of access.

**How it shows.** A relay's endpoint is another relay. Once its JWT has expired, a Lock or Campaign fails with "invalid auth token" when its turn comes, and an Observe ends. Its key used to stay too, until [B1061](b1061-voided-waiter-keeps-lock.md).

**Cause.** A relay cannot give receipts. It stood in for one token's watches and renewals on each connection, and for no other call.

**Fix.** It stands in for any token and scope that a connection has asked for in time, and for as long as that keeps asking (`native/standins.go`). A relay that gets no receipt goes on asking all its endpoints.
To pass the replicas' receipts on was rejected. Their frames name no request, so one who had only an expired token could be handed another's.

**Cost.** Up to 4 MiB at a relay, divided among its callers. A stand-in ends with its connection.

**Test.** `steadyhand.TestAWaitOutlivesItsJWTBehindTwoRelays` failed without the fix. `native.TestARelayStandsInOnlyForWhatAConnectionAskedInTime` holds what an expired token may not do.
`TestAConnectionThatKeepsChangingItsTokenDoesNotFloodARelay` required one token at a time. It now requires the new limit, and that all lapse.

**An independent attempt to break it did.** Every stand-in lapsed a minute after it was last asked for, so a client that was paused for 67 s lost a lease of 90 s. A connection's first for renewals again lasts as long as the connection,
and others as long as a receipt would, up to five minutes. `TestAStandInLastsAsLongAsAReceiptAndTheFirstAsLongAsItsConnection` fails otherwise. It also found [B1302](b1302-stand-in-lost-on-redial.md).
