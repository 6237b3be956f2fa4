# B49: a client's own large read made its lease expire

**Found by** an independent test of the Go client.

**How it showed.** A worker on a link of 20 Mbit/s read 40 MB, and the cluster expired its lease of 10 s meanwhile.

**Cause.** An answer is one frame, and all that follows it on its connection waits. The read was hedged, so both connections were blocked.

**Fix.** When a renewal has waited 200 ms, the client pings its connections. If one does not reply in as long again while it carries
other traffic, the renewal is also sent by a *bypass*: a second router that carries only such renewals, and closes after 10 s
without one. That covers the same mistake behind events and behind the client's own large writes. A slow cluster answers pings, so it gets no further load.

The hedge also made the read take twice as long. That is [B97](b97-hedge-narrow-link.md).

**Cost.** Two more connections while a client's own are clogged, and a timer for each renewal.

**Test.** `TestRenewalsGoRoundOtherTraffic`. `TestASlowClusterGetsNoFurtherConnectionsForRenewals` guards against needless connections.
