# B145: with a password and two endpoints, a watch keeps going to the removed one

**Found by** an independent test of the fix for [B112](b112-login-without-reason.md). The bug is older than that fix.

**How it showed.** New Go clients of etcd's had a password and two endpoints, a healthy member and a removed one that stayed up, and only watched.
23 of 40 watches got no event and no error in 20 s. None was silent without users, with three endpoints, or with a member that was cut off rather than removed.

**Cause.** Each attempt is two calls, a login and the stream, which the client deals out in turn. So every login can reach the healthy member, and every stream the removed one,
which ends it with `Unavailable` and keeps the connection.

**Fix.** None: the bug is open, as there was no time to test one. The removed member might send GOAWAY after it has ended a watch, which has not been tried.
Until then, stop a removed member, or take it out of the clients' endpoints.

**Cost.** None, as nothing has changed.

**Test.** `etcdapi.TestAWatchWithAPasswordGetsPastARemovedMember` is expected to fail. It gives etcd's client two servers with fake backends, and sees eight streams in a row go to the one that is out of service.
