# B79: a TLS client that offered both protocols got 501 for gRPC

**Found by** an independent test of the etcd API.

**How it showed.** Go's `net/http`, and HAProxy with `alpn h2,http/1.1`, got "not implemented" for every gRPC call.

**Cause.** The server prefers HTTP/1.1, so that curl reaches JSON, and served gRPC only over HTTP/2.

**Fix.** It serves gRPC over HTTP/1.1 too, with trailers, through the same handlers and within the same limits as JSON. Preferring HTTP/2 would have needed JSON, the probes and the console on the transport.

**Cost.** Such a client needs a connection for each call under way, and is not moved from a slow replica. It has not been tried through HAProxy.

**Test.** `steadyhand.TestGRPCWorksOverHTTP1`, which fails without the fix.
