# B50: gRPC calls stayed on a replica that was cut off

**Found by** an independent test of the Go client.

**How it showed.** With one follower cut off, Auth calls, `clientv3.NewKV(cli)` and `NewLease(cli)` failed for good in the programs
that had reached it, and their leases lapsed.

**Cause.** `client.New` set `pick_first`, to save connections. A replica that is cut off turns a call away so that round robin takes it elsewhere.

**Fix.** etcd's round robin is left alone. An Auth call whose turn falls on that replica still timed out: see [B223](b223-auth-calls-at-cut-off.md).

**Cost.** While gRPC is in use, and for 5 s after, a client has a connection to each endpoint, as etcd's always has.

**Test.** `TestEtcdsPackagesWork/grpc_takes_turns`.
