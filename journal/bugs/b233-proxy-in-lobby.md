# B233: behind a gRPC load balancer, a slow replica left calls unanswered for 19 s at a time

**Found by** an independent test of the clients.

**How it showed.** etcd's Go client had one endpoint, HAProxy in HTTP/2 mode, before three replicas. One follower stood still for 50 ms in every 100. In 30 s, 31 calls timed out and 1,516 were answered. On etcd none failed.

**Cause.** The proxy took a bounced call to another replica, so its connection passed its trial ([B66](b66-slow-replica-refuses.md)), and was sent away. Its next waited in the lobby. But a proxy, unlike gRPC, puts calls on a connection that has had no handshake.

**Fix.** A connection whose settings mention server push is taken for a proxy's, since gRPC for Go never does that. Its calls are bounced as before, but it is not sent away from a replica that is slow or cut off, and never has a place in the lobby.
In the same run 6,497 calls were answered, the slowest in 195 ms, and none failed. HAProxy and Go's reverse proxy were tried.

**Cost.** A proxy goes on dealing calls to a slow replica, as it would to etcd. No replica steps aside for a client behind it ([B201](b201-renewals-in-step.md)). It can still take the place of a Go client on its own host, as in B66.

**Test.** `etcdapi.TestASlowReplicaKeepsNoProxyInItsLobby` fails without the fix.

**Still open.** Since no proxy is sent away, [B201](b201-renewals-in-step.md) remains behind one. With a password, two proxied endpoints and one member cut off or removed, 9 to 13 of 24 leases were lost in each of eight runs, and some watches fell silent.
`bf228cc` and etcd lose leases there too. None was lost with three such endpoints, or with one proxy before all the members. `etcdapi.TestRenewalsWithAPasswordGetPastACutOffMemberBehindAProxy` is expected to fail.

No rule in a replica can end it. The client's stream goes to the endpoint after the one that answered its login, and a proxy stays in its rotation whatever becomes of the member. So renewals reach the healthy member only if
the other answers a login, which a dead one cannot. With that member killed, 13 of 24 leases were lost, and 13 on etcd.

**Looked at again, and left open.** With the member dead, every login that succeeds has been at the healthy endpoint, so the next call goes to the dead one. Whatever the healthy replica answers, its last answer before a stream is to a login.
Only a client with one endpoint escapes that: one proxy before all the members, or a [sidecar](../../docs/sidecars.md) in place of the proxies.

**What was tried.** A healthy replica bounced half of the logins that came through a proxy and required a leader, as those for renewals do, and one that could not serve took most of them. With users on, no lease was then lost beside a cut-off or a removed member.
But 12 of 24 still were with users off, 12 with the member killed, and 23 after a change of password. And healthy replicas would bounce logins behind every proxy, also where nothing is lost today. It was left out.
