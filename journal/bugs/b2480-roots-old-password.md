# B2480: root's old password logged in at a cut-off replica

**Found by** an independent test of the limits that the manual admitted. It was what the fix of [B2335](b2335-old-password-logs-in.md) left.

**How it showed.** A replica that had not heard of a change of root's password gave a token for the old one, to any client. etcd gives none without a quorum.

**Cause.** `status`, `top`, `accept-risk`, the archiver and a last backup must work in an outage, so root's logins were always checked against the replica's own users if no quorum answered.

**Fix.** A login is now linearizable unless it asks not to be, as a read and a backup are. The operator's tools ask, by `api.AuthenticateExtension` or the metadata `steadyhand-allow-stale: true`. Only a user with the root role is then given a token.
The Go client asks too when it replaces its own token, which the first version overlooked: root's serializable reads then ended with that token, in an outage. Its first login, and a call of `Authenticate`, never ask.

| Option | Why not |
|---|---|
| Refuse every login without a quorum | Nobody could take a last backup from the survivors, or run `accept-risk`, in a cluster with passwords. |
| Ask for access to the data folder, as `accept-risk` does | `status` and a last backup could not be run from another machine, just when they are needed. |

**What it does not do.** Whoever knows the old password can ask for a stale login too, and a user's old password still opens that replica's console and metrics.
That shows only keys from before the change, which the password could read then. An old token or a revoked certificate can do the same, and [no replica can tell](../access-that-lasts.md).

**Cost.** As on etcd, `etcdctl --user root` and other clients get no token in an outage. Nor do the tools of release 0.6.0, at a replica of this one. A program that takes a stale backup must send the metadata with its login too.
etcd's Go client now gets a token that is marked as unconfirmed only if it asks, so the code that steers it past one could go once no replica runs 0.6.0.

**Tests.** `login.TestWithoutAQuorumRootsOldPasswordGetsNoToken`, and on real processes `steadyhand.TestWithoutAQuorumRootLogsInOnlyIfItAcceptsAStaleAnswer`.
