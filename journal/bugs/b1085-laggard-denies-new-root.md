# B1085: a forwarding replica told a user with the root role "permission denied"

**Found by** an independent test of permissions.

**How it showed.** A user got the role after the replica had fallen behind. Its Snapshot and MoveLeader there were denied, so its client tried no other replica.

**Cause.** The check before the call was forwarded, and passed. The call then checked again, by the replica's old users.

**Fix.** Such a denial stands only once a quorum has confirmed that the replica is current. Otherwise the answer is `Unavailable`. `steadyhand top` had the same fault, and now says that the users may be out of date.

**Cost.** That answer can take 3 s.

**Test.** `steadyhand.TestAForwardingReplicaHonoursAnAdministratorWhoIsNewToIt`.
