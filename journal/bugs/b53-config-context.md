# B53: the end of `Config.Context` closed the client

**Found by** an independent test of the Go client.

**How it showed.** After that context was cancelled, watches closed with no error, calls failed and leases lapsed. With
`clientv3.New` all three go on.

**Cause.** The router, its logins and its watches ended with `Client.Ctx`, which descends from `Config.Context`.

**Fix.** They have a context of their own. The router closes when `Client.Close` shuts the gRPC connection down.

**Cost.** None. As with etcd's client, a program must call `Close`.

**Test.** `TestOnlyCloseClosesAClient`.
