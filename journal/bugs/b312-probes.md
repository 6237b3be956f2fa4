# B312, B316, B317: what supervisors and balancers were told

**How it showed.** Checks that pass on etcd failed. HAProxy took every healthy member out of its pool, and a kubelet would restart a replica for as long as it waited for its peers.

| Check | Before | Now |
|---|---|---|
| `/health?serializable=true`, a liveness probe | 503 until confirmed | As `/livez`, plus the alarms |
| `/readyz`, also a startup probe | 503 while slow | `not_slow` only with `?include=not_slow` |
| `OPTIONS` | 501 | 200 |
| HTTP/2 | 415 | As over HTTP/1 |
| systemd's `READY=1` (B316) | Only once serving, with no timeout, so the boot waited for the peers | Also after 5 s without a leader |
| The log (B317) | Nothing about a failed dial | The address and the error after 1 s, and then every 30 s |

**Choices.**

- `OPTIONS` could give the true health, which looks more useful. But etcd's always passes, so a `NOSPACE` alarm would empty a pool that stays full on etcd.
- `/readyz` still fails without a quorum, as etcd's does. A startup probe on it so restarts a waiting replica when its time runs out.
  The same request is the readiness probe, and passing it would send clients to a replica that cannot answer.
- `Type=exec` would also free the boot. But `systemctl restart` would no longer wait for the catch-up, which rolling upgrades rely on, and units written for etcd would still hang.
- An HTTP/2 probe cannot be handed to `net/http`, since a connection shows that it is not gRPC only after the handshake. So `h2` runs the probe's handler as a call.
- A dial to a host that drops packets never fails as a whole, since the next begins before it times out. So each dial reports its own failure.

**Tests.** `TestProbes`, which now expects `not_slow` only when asked, `TestProbesTakeEachMethodAndVersionOfHTTP` and `TestAReplicaThatWaitsForItsPeers`.
