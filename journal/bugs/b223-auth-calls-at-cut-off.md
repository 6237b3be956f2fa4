# B223: Auth, Alarm and Lock calls waited at a replica that was cut off

**Found by** an independent test of the fixes for tokens. It is what is left of [B50](b50-pinned-grpc.md), and `93a7a42` does the same, with authentication off too.

**How it showed.** One follower of three was cut off from its peers, but not from clients. Of six calls each of UserGet, RoleAdd, AuthStatus, AlarmList and Lock, one to three timed out at 3 s,
with this module's client and with etcd's. So did MemberList with etcd's. No get did.

**Cause.** Only calls for keys and leases, and logins, passed the usher, which turns them away at such a replica. The other unary calls went straight to their handlers, and waited for a quorum until their deadline.
Both clients deal those calls to their endpoints in turn.

**Fix.** While a replica or relay is cut off, every unary call that needs a quorum is shown to the usher before it begins. Those that concern one replica are not: Status, Defragment, the hashes, MoveLeader and a serializable MemberList.
Of six calls each of UserList, RoleAdd, AuthStatus, AlarmList, MemberList and Lock, two or three failed before. None does now, with users on or off, or through a relay.

As with a put, a call that began before the replica knew that it was cut off still waits.

**Cost.** As with a put, such a call of a client with no other endpoint uses up its attempts in an outage: 100 last about 40 s.

**Test.** `etcdapi.TestACutOffReplicaPassesOnACallAboutUsers` and `TestACutOffReplicaPassesOnOnlyWhatNeedsAQuorum` fail without the fix.
