# B951: behind a gRPC proxy, every call hung with no reason given

**Found by** an independent test of the clients.

**How it showed.** With an HTTP/2 proxy as its endpoint, a put by `client.New` waited until its context ended, and returned only that error. `clientv3.New` works there.

**Cause.** The client spoke only the native protocol. Its preface has no end of line, so an HTTP server waited for more, and the client took that for a frozen replica.

**Fix.** An endpoint that has said nothing for 200 ms is sent a ping that holds blank lines, to which an HTTP server must reply. If it replies in HTTP, or hangs up without a word,
the client carries the same protocol in one gRPC stream (package `api/tunnel`). A replica or relay hands that to its native server. So identities, hedges, histories and watches need no second form.

With authentication on, the gRPC server counts a stream without a token as a stranger's, and reads all of those at 2.5 MB/s. It says so, and the client opens the stream again once it has a token.

**Tried.** The first fix only made calls fail at once. Falling back on etcd's own calls was rejected: the package promises that a write runs once, and that a context's error alone means that it did not, and both would be lost without a word.
That is also why `etcd grpc-proxy` still gets `client.ErrNotNative`. It passes no calls on, but serves etcd's API and makes its own.

**On real proxies.** HAProxy and nginx, each with and without TLS, Traefik, and Go's proxy before a relay and over HTTP/1.1, each carried over 4,000 puts through nine kills and a freeze.
None failed or ran twice, no event was missed, and no lease was lost. HAProxy carried 2,400 clients to three replicas of 1 GiB.

**Cost.** A connection through a proxy can take 200 ms longer to open, and has three goroutines at its replica. An endpoint that hangs up at once is dialled twice for each attempt.
A client with one endpoint has one connection, so the freeze held it up for 5 s, as behind any balancer. By default nginx ends a stream after 1 MB of requests: 18 MB then took 13 s, against 1.6.

**An independent attempt to break it** found [B1322](b1322-tunnels-fill-the-strangers-share.md) and [B1323](b1323-tunnels-given-up-too-soon.md).

**Test.** `client.TestAPutGoesThroughAGRPCProxy` failed without the fix. `TestBehindAProxyWritesApplyOnceAndAWatchMissesNothing`, `TestATunnelIsOpenedAgainWithTheTokenOfALogin` and `TestCallsSayThatTheEndpointSpeaksOnlyHTTP`.
