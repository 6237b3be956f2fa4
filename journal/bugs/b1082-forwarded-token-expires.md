# B1082: a token in constant use at a forwarding replica expired everywhere

**Found by** an independent test of permissions.

**How it showed.** A follower's disk stalled, and it forwarded. A new user logged in there and wrote five times a second. After `--auth-token-ttl` every replica refused the token.

**Cause.** A replica records only the uses of tokens that its own users know. The one that answered took a member's credential as judged already, and recorded nothing either.

**Fix.** A forwarded call is a use at the replica that answers it. A replica that is behind also asks for its peers' uses, though it may have missed `auth enable`.

**Limits.** By reading, a stream of renewals there whose token is that new, and which is silent for a whole `--auth-token-ttl`, is still no use.

**Cost.** One more look at the token for each forwarded call, which was not measured.

**Test.** `steadyhand.TestAForwardingReplicaHonoursAnAdministratorWhoIsNewToIt`.
