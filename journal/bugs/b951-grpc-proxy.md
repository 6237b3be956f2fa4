# B951: behind a gRPC proxy, every call hung with no reason given (partly open)

**Found by** an independent test of the clients.

**How it showed.** With an HTTP/2 proxy as its endpoint, a put by `client.New` waited until its context ended, and returned only that error. `clientv3.New` works there.

**Cause.** The client always speaks the native protocol. Its preface has no end of line, so an HTTP server waited for more, and the client took that for a frozen replica.

**Fix.** An endpoint that has said nothing for 200 ms is sent a ping that holds blank lines, to which an HTTP server must reply. While every endpoint's latest reply is in HTTP, calls and new watches end with `client.ErrNotNative`, which says what to do.

**Still open.** The calls do not succeed. Falling back on gRPC was rejected: the package promises that a write runs once, and that a context's error alone means that it did not, and both would be lost without a word.
Carrying the native protocol in a gRPC stream would keep them, and was not built.

**Cost.** A call made while a balancer's every endpoint briefly answers in HTTP now fails, where it would have waited.

**Test.** `client.TestCallsSayAtOnceThatTheEndpointSpeaksOnlyHTTP`. `TestAPutGoesThroughAGRPCProxy` is expected to fail.
