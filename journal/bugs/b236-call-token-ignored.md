# B236: the Go client ignored a token in a call's metadata

**Found by** an independent test of the clients.

**How it showed.** A service with root's certificate put a user's token in a call's context. With `clientv3.New` the call was denied, as that user had no role. With `client.New` it ran as root.

**Cause.** As in [B12](b12-request-id.md), the client looked at only some of the metadata that a replica reads from a gRPC call.

**Fix.** Calls and watches send that token, from `token` or `authorization`, unless the client has its own, which comes first in `clientv3` too. Such writes are numbered in a session for each token.

**Cost.** None.

**Test.** `client.TestACallRunsAsTheUserWhoseTokenItCarries`, which fails without the fix.
