# B41: `client.New` panicked with a password and `RejectOldCluster`

**Found by** an independent test of the Go client.

**How it showed.** The program died of a nil pointer in a goroutine. With `AutoSyncInterval`, the race detector failed it.

**Cause.** `clientv3.New` checks the version, and starts to sync endpoints, before our client has been set up around it.

**Fix.** Both are left out of that call, and done once the client is whole and has logged in.

**Cost.** None.

**Test.** `TestEtcdsPackagesWork/checks_at_the_start`.
