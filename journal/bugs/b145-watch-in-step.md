# B145: with a password and two endpoints, a watch kept going to the removed one

**Found by** an independent test of the fix for [B112](b112-login-without-reason.md). The bug is older than that fix.

**How it showed.** New Go clients of etcd's had a password and two endpoints, a healthy member and a removed one that stayed up, and only watched.
23 of 40 watches got no event and no error in 20 s.

**Cause.** Each attempt is two calls, a login and the stream, which the client deals out in turn. So every login can reach the healthy member, and every stream the removed one.

**Fix.** A replica that is out of service refuses every other such stream on a connection with HTTP/2's `REFUSED_STREAM`. gRPC repeats that one by itself on its next connection,
with no login in between, which puts the client out of step. A client with no other endpoint comes straight back, and is answered. Streams of renewals and logins can fall into step
in the same way. The former are treated alike, which proved not to help ([B201](b201-renewals-in-step.md)): a stream with a confirmed token now has its client sent away instead. Every other login is bounced, with the error on which the client repeats it. At first those were refused unread too, and
`etcdctl` then failed at once if two replicas did so in a row.

**Cost.** One more round trip for half of those calls, at such a replica only, and a warning in the client's log for a bounced login.

**Test.** `etcdapi.TestAWatchWithAPasswordGetsPastARemovedMember`, which fails without the fix. `etcdapi.TestEtcdsClientLogsInToHearWhyAReplicaDoesNotServe` fails with its first version.
