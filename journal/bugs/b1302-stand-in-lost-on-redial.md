# B1302: a relay's short outage cost a client with an expired JWT its leases

**Found by** an independent test of relays and receipts. [B257](b257-fixed-token-loses-leases.md) had left it for JWTs.

**How it showed.** A relay was paused, or reached no replica, for 6 s. Steadyhand's clients whose fixed JWT had expired lost their leases and watches. etcd's client kept them.

**Cause.** The client closes a connection that is silent or does not serve, and the relay's stand-in for its receipt ended with that.

**Fix.** A client that has no receipt asks with a blank one, whose seal is its own secret. The relay remembers a digest of that for a minute after the connection ends, and stands in again for whoever shows it. Nothing was then lost in six runs.
Older servers take it for a receipt that has lapsed, so no frame is new. Receipts sealed by the relay were rejected: an older client would have kept one in place of a replica's.

**Cost.** About 200 bytes for each client, for that minute. A relay that restarts, or that was never asked in time, still cannot stand in.

**Test.** `native.TestARelayKnowsAClientThatConnectsAgainOnlyByItsSecretAndNotForLong` fails without the fix.
