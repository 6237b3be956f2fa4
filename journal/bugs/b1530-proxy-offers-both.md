# B1530: behind a proxy that offers both versions of HTTP, an applied put was reported as failed

**How it showed.** A stand-in for Envoy's automatic mode offered `h2,http/1.1`, was given HTTP/1.1, and dropped the trailers, as Envoy does by default. The put was applied, and its client got `Internal`.

**Cause.** The client port preferred HTTP/1.1, so that curl reached JSON. [B79](b79-grpc-over-http1.md) then served gRPC over it, and assumed that a proxy passes those trailers on.

**Fix.** The client port prefers `h2`, as etcd does. gRPC's own libraries do not offer HTTP/1.1, and still go to package `h2`.
A client that offered both goes to `net/http`'s HTTP/2 server, with the handlers that it had before: gRPC, JSON, the probes and the metrics. The metrics port still prefers HTTP/1.1.

| Option, weighed on paper | Why not |
|---|---|
| Serve JSON and the metrics in package `h2` | A replica that is not serving parks or closes those connections. curl and Prometheus would lose it just when it is looked at. |
| Choose by the first request | A proxy mixes all kinds on one connection, and a gRPC client sends no request before our settings. |
| Allow one stream on a connection, so that HTTP/1's limits hold as they are | A proxy opens streams before it has read our settings, and those would be refused. |
| Put the status in the headers | A gRPC client needs trailers after any message. |

**What HTTP/1 had for each connection is now for each stream:** the limit on a stalled write, and the progress by which an unread response gives way. A call that ends early no longer closes its connection.
A stream is not counted among the connections, so its goroutine is charged to its caller, and so is the window of a caller without a credential, whose body waits to be read.

**Cost.** As before, such a client is not steered off a slow replica. A request's body arrives at 64 KiB a round trip. Neither Envoy nor HAProxy was run.

**Test.** `steadyhand.TestAClientThatOffersBothVersionsGetsHTTP2ForEverything`.
