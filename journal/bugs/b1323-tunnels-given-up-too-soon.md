# B1323: the client gave up a tunnel, or a proxy, too soon

**Found by** an independent test of the fix for [B951](b951-grpc-proxy.md), which caused it.

| How it showed | Cause | Fix | The same run afterwards |
|---|---|---|---|
| Through nginx and a relay, 9 of 17 transactions that read and deleted 5 MB got `ErrResultDropped`. | The relay called a good token a stranger's before it had asked a voter. The client then closed that tunnel, though it owed the only copy of a result. | The relay asks first. The client opens a tunnel again only for another token, and goes on reading the old one. | None of 12 |
| With one old replica of five behind nginx, 6 of 25 clients failed. So did 55 puts around a restart of Traefik. | One `Unimplemented` ended all calls with `ErrNotNative`. | That takes two seconds of them, at endpoints that have never worked. | None |

**Cost.** An endpoint that will never work is reported 2 s later. One that has stopped working shows only in the log.

**Test.** `client.TestATunnelIsKeptIfItsTokenIsOnlyNewToTheRelay` and `TestAProxyThatRefusesSomeTunnelsFailsNoCall` fail without the fix.
