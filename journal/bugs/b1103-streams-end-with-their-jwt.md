# B1103: this module's client lets some open streams end with their JWT (open)

**Found by** an independent test of both Go clients with users.

**How it showed.** Watches had a JWT in their contexts, which then expired. When two replicas were starved, 3 and 5 of 15 ended with "invalid auth token". Three pauses of 95 ms were enough. For etcd's client that is [B1164](b1164-expired-jwt-sent-away.md).
With no fault, a `GetStream` failed once its `Config.Token` had expired, where etcd's client read every key.

**Cause,** by reading. The client keeps a receipt only for `Config.Token`, and only for watches and renewals. Each page of a `GetStream` is a new call.

**Not fixed.** It needs a receipt for each token and scope in use, as a relay has. [A patch](../data/b1103-receipts-for-each-token.patch) does that, and passes both steps of the test. It has had no review, and was not tried through a relay.

**Test.** `client.TestOpenStreamsOutliveTheirJWT` is expected to fail at both.
