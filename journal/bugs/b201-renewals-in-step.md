# B201: with a password and two endpoints, renewals never left a removed or cut-off member

**Found by** an independent test of the fix for [B145](b145-watch-in-step.md). The bug is older than that fix.

**How it showed.** Go clients of etcd's had a password and two endpoints, one of them removed or cut off. Of 20 leases of 10 s, 19 or 20 expired beside the former, and 6 or 10 beside the latter.

**Cause.** Every login reached the healthy member, and every stream the other. gRPC does not repeat a stream of renewals that was refused unread, and a cut-off member did not even refuse it.

**Fix.** A replica that cannot serve leaves the client's rotation. If a stream of watches or renewals brings it a token that a quorum has confirmed, the client has just logged in at an endpoint that works.
It gets GOAWAY, and its next connection waits in the lobby for 3 s. Such a replica also never takes two logins of a client in a row, so that a login soon reaches one that can serve.
Where no replica has a quorum, no token is confirmed, and all connections stay. No lease expired in those runs afterwards.

**While users are off**, a client with a password logs in all the same, but gets no token. The first fix left that: of 40 leases, 30 expired beside one cut-off member, 34 beside two, and 14 and 20 beside removed ones.
Now there are two more signs (`etcdapi/aside.go`):

- The connection's latest login brought no token. A stream that follows has had its login elsewhere, so its client is kept out for 3 s.
- A stream comes straight back: within a second, and two round trips, of the last of its kind. That is also how a client with one endpoint and no password looks. So it is kept out for only 0.75 s, which covers its next attempt,
  and [not again](b229-sent-away-in-outage.md) if it had nowhere else. At most 256 are sent away in that time, so that a crowd is not still in the lobby when a short outage is over.

Beside two such members that still lost leases. The login for a stream of renewals requires a leader, and its refusal made the client rest for half a second more. It is now bounced first, and refused if it comes back.
No lease then expired in any of those cases, nor through a relay, with `KeepAliveOnce`, with leases of 5 s, or with 600 clients.

**Left open at first.** While users are off, the second sign is missed if the healthy member takes over half a second for each login. Beside a cut-off member, 14 of 48 leases expired with logins of 600 ms, and 9 with 900 ms.
None did with 300 ms, with users on, or beside a removed member. `TestRenewalsGetPastACutOffMemberThoughLoginsAreSlowWhileUsersAreOff` showed it. Clients [behind proxies](b233-proxy-in-lobby.md) are still affected.

Taking a stream within 2 s for the sign, and keeping its client out for 3 s, was tried, and lost no lease at 900 ms. But a client with three endpoints and no password also comes back every 1.5 s when none has a quorum. Each of ten such clients
then had a serializable read wait, for up to 3 s, where none had waited over 90 ms. That would bring [B229](b229-sent-away-in-outage.md) to the commonest client, and only move the boundary for a rare one, so it was left out.

**Cost.** A client that is sent away reconnects once, and is without that endpoint for 3 s at most, or until the replica can serve. Another client on its host may take its place in the lobby ([B66](b66-slow-replica-refuses.md)).
One with no better endpoint may be sent away once, even if it has no password: see [B229](b229-sent-away-in-outage.md).
Every login at a cut-off replica is now bounced twice, and not only the first in 3 s. With `--keep-stock-clients` nobody is sent away, and the bug stays.

**Test.** `etcdapi.TestAReplicaThatCannotServeStepsAsideForAClientThatLoggedInElsewhere`, `TestRenewalsWithAPasswordGetPastACutOffMemberWhileUsersAreOff` and
`TestALoginThatRequiresALeaderIsPassedOnBeforeItIsRefused` fail without the fixes. `TestWithoutAQuorumAnywhereNoClientIsSentAway` holds that a marked token sends nobody away.

The second of those failed in up to a tenth of its runs on a busy machine. It opened six streams within a millisecond, before the member had read the first, which etcd's client never does.
It now waits for each to end. It passed 1,500 runs in a row, and both forms fail 100 of 100 without the fix.

**Closed** by [passing a login on](../fewer-guesses.md#passing-a-login-on), in place of all those signs. With a round trip of 0.4 s between the healthy members, 6 of 48 leases expired before, and none after.
None of 5 s was lost beside two cut-off members, with `KeepAliveOnce`, or with a relay as the healthy endpoint, nor any of 3 s with two endpoints. The test above now passes, and fails without the change. Logins of over a second were [B1161](b1161-logins-at-a-slow-quorum.md).

That costs a healthy cluster an occasional bounced login. The healthy endpoint must run this program too, so during a rolling upgrade such a client can stay in step, as on etcd.
`TestAReplicaThatCannotServeStepsAsideForAClientThatLoggedInElsewhere` now shows the replica a login first. `TestRenewalsWithAPasswordGetPastACutOffMemberThatHasSeenNoLogin` has the whole exchange, with the real client.
