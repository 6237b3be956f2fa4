# B1103: this module's client let some open streams end with their JWT

**Found by** an independent test of both Go clients with users.

**How it showed.** Watches had a JWT in their contexts, which then expired. When two replicas were starved, 3 and 5 of 15 ended with "invalid auth token". Three pauses of 95 ms were enough. For etcd's client that is [B1164](b1164-expired-jwt-sent-away.md).
With no fault, a `GetStream` failed once its `Config.Token` had expired, where etcd's client read every key.

**Cause.** The client kept a receipt only for `Config.Token`, and only for watches and renewals. Each page of a `GetStream` is a new call.

**Fix.** It keeps one for each token and scope in use, as a relay does. A `GetStream` asks only in its token's last minute, and with each page until it has one, since a replica gives none for a revision that it has yet to publish.
Through a relay that needed [B1064](b1064-chain-of-relays.md).

**Cost.** One small frame to each endpoint every 10 s, for each such token.

**Test.** `client.TestOpenStreamsOutliveTheirJWT` failed at both steps without the fix. It now also runs through a relay.
