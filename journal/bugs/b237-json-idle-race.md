# B237: a JSON client that called once a minute had calls fail

**Found by** an independent test of the clients.

**How it showed.** Python's `etcd3gw` made a put every 60 s. Of 900, 6 failed with a broken connection. On etcd none did.

**Cause.** The gateway closed a connection that had been idle for a minute, just as its next request was on the way.

**Fix.** As in etcd, and as for gRPC, an idle connection stays open. Any other limit would fail the clients that have that period. The metrics port keeps its minute.

**Cost.** Connections that a JSON client leaks count against `--max-connections` until it exits.

**Test.** `ports.TestAnIdleConnectionTakesItsNextRequest`, which fails without the fix.
