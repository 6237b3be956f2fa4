# B223: Auth, Alarm and Lock calls wait at a replica that is cut off (open)

**Found by** an independent test of the fixes for tokens. It is what is left of [B50](b50-pinned-grpc.md), and `93a7a42` does the same, with authentication off too.

**How it showed.** One follower of three was cut off from its peers, but not from clients. Of six calls each of UserGet, RoleAdd, AuthStatus, AlarmList and Lock, one to three timed out at 3 s,
with this module's client and with etcd's. So did MemberList with etcd's. No get did.

**Cause.** Only calls for keys and leases, and logins, pass the usher, which turns them away at such a replica. The other unary calls go straight to their handlers, and wait for a quorum until their deadline.
Both clients deal those calls to their endpoints in turn.

**Fix.** None, and none was tried, for lack of time. Every unary call that needs a quorum could be shown to the usher while the replica is cut off. Meanwhile a program should give such calls a deadline, and repeat those that are safe to repeat.

**Cost.** None, since nothing changed.

**Test.** `etcdapi.TestACutOffReplicaPassesOnACallAboutUsers`, which is expected to fail.
