# B257: this module's client lost its leases when a fixed token expired

**Found by** an independent test of the clients.

**How it showed.** Twelve clients had a `Config.Token` that lasted 3 s, and a session. All six made by `client.New` lost it, at replicas and through a relay. Those made by `clientv3.New` kept theirs.

**Cause.** A gRPC stream outlives its token. This module's client sends each renewal as a command, whose token was checked again, as in [B193](b193-renewals-end-at-relay.md). So was that of a watch that moved.

**Fix.** From its first watch or `KeepAlive`, a client with a `Config.Token` keeps a receipt for renewals, which serves for watches too (`client/receipt.go`). A relay can give no receipt. When asked for one, it keeps its own
for as long as that connection lasts, and believes the token there for the same two purposes. All six then kept their leases and watches for 90 s, at replicas and through a relay, though a replica was killed.

That fix caused [B287](b287-receipt-flood.md), and an independent test showed it to be incomplete. With two relays, of which one restarted, 14 of 24 clients lost their lease, though their connection to the other lasted:
renewals went to the new connection too, and took its refusal as final. A refused renewal now tries the other connections that are as good, and renewals keep off the one that refused for 10 s. None of 16 then lost its lease. The servers believe no more than before.

**Still open.** Through a relay, watches and renewals end with the last connection that showed the token in time. This client also loses its connections to a relay that is up, but reaches no replica for 5 s: 47 of 48 then lost their leases of 15 s,
and 16 of 16 after the second fix, while etcd's Go client lost none. A fix needs a relay to hand out receipts, or the client to keep connections that do not serve. Neither was tried.
Nor are renewals steered to a connection that is judged worse than one that refuses them.

**Limits.** A token that is given in a watch's context gets no receipt, so that watch ends if it moves after the expiry.

**Cost.** Such a client sends a small frame on each connection every 10 s. Until it is closed or its token is revoked, it can begin new watches and renewals, as `clientv3` can on its open streams. No frame is new, but an earlier relay ignores the request.

**Test.** `relay.TestTheLeaseAndWatchesOfThisModulesClientOutliveAFixedToken` and `client.TestRenewalsKeepToTheConnectionThatBelievesAFixedToken`, which fail without their fixes.
`relay.TestALeaseWithAnExpiredFixedTokenOutlivesItsConnectionToARelay` is expected to fail.

A later independent test found that watches, unlike renewals, do not try the other connections. One of two relays restarted, the other then paused for 3 s, and all 48 watches moved to the first and were refused. No fix was tried.

**Closed** later: a simple token [that is in use](../tokens-in-use.md) no longer expires, and the tests that were expected to fail now pass. A JWT ends at its `exp`, as on etcd.
