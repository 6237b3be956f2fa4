# B243: a call with an empty token ran with its certificate's rights

**Found by** an independent test of the fix for [B236](b236-call-token-ignored.md).

**How it showed.** A service with root's certificate passed on its caller's token, and the caller had given none. The call ran as root, with either Go client. etcd refuses it. And since B236's fix, a token of 5 MB held up the client's other calls.

**Cause.** An empty token was taken for no token, and the client sent one of any length.

**Fix.** The gRPC server and the client put a token that is always refused in place of an empty one, and the client in place of one over 4 KiB.

**Cost.** None.

**Test.** `etcdapi.TestAnEmptyTokenIsNotTakenForNone` and `client.TestAnEmptyOrHugeTokenIsRefusedAsAToken`, which fail without the fix.
