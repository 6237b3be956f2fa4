# B201: with a password and two endpoints, renewals never left a removed or cut-off member

Fixed, except for a client that has a password while users are off.

**Found by** an independent test of the fix for [B145](b145-watch-in-step.md). The bug is older than that fix.

**How it showed.** Go clients of etcd's had a password and two endpoints, one of them removed or cut off. Of 20 leases of 10 s, 19 or 20 expired beside the former, and 6 or 10 beside the latter.

**Cause.** Every login reached the healthy member, and every stream the other. gRPC does not repeat a stream of renewals that was refused unread, and a cut-off member did not even refuse it.

**Fix.** A replica that cannot serve leaves the client's rotation. If a stream of watches or renewals brings it a token that a quorum has confirmed, the client has just logged in at an endpoint that works.
It gets GOAWAY, and its next connection waits in the lobby for 3 s. Such a replica also never takes two logins of a client in a row, so that a login soon reaches one that can serve.
Where no replica has a quorum, no token is confirmed, and all connections stay. No lease expired in those runs afterwards.

**Still open.** While users are off, a client with a password logs in all the same, but gets no token. Beside one removed or cut-off member, 10 of 10 such clients lost their leases, and beside two removed ones
their watches did not begin either. It was the same before this fix, but for one lease. Their streams look like those of a client with one endpoint and no password. Sending all of those away would have
every client reconnect throughout an outage, and hold up the serializable reads that still work, so it was not tried. Leave the password out until users are on.

**Cost.** A client that is sent away reconnects once, and is without that endpoint for 3 s, or until the replica can serve. Another client on its host may take its place in the lobby ([B66](b66-slow-replica-refuses.md)).
A client with a fixed token (`Config.Token`), a stream and no other endpoint is sent away each time it returns, so its serializable reads at that replica wait for up to 3 s.
Every login at a cut-off replica is now bounced twice, and not only the first in 3 s. With `--keep-stock-clients` nobody is sent away, and the bug stays.

**Test.** `etcdapi.TestAReplicaThatCannotServeStepsAsideForAClientThatLoggedInElsewhere`, which fails without the fix, and `etcdapi.TestWithoutAQuorumAnywhereNoClientIsSentAway`.
`etcdapi.TestRenewalsWithAPasswordGetPastACutOffMemberWhileUsersAreOff` is expected to fail.
