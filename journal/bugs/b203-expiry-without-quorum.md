# B203: without a quorum, an expired token was never reported

**Found by** an independent test of the fix for [B165](b165-denied-by-old-users.md), which caused it.

**How it showed.** A token expired while its replica had no quorum. From then on MemberList and Status failed with `Unavailable`, so the client never logged in again, though that would have worked.

**Cause.** Every denial needed a quorum to be final. But an expiry rests on the clock, and not on the users.

**Fix.** The denial of an expired or malformed token is final without a quorum, at the login desk and for serializable reads at a replica that is cut off. The latter timed out before B165.
A new watch with such a token still gets `Unavailable` there. etcd's Go client logs in before each stream anyway.

**Cost.** A cut-off replica that has missed `auth disable` calls an expired token invalid, where the others would ignore it.

**Test.** `login.TestWithoutAQuorumOnlyAnExpiryIsFinal` and `replica.TestAReplicaThatIsCutOffSaysThatATokenHasExpired`, which fail without the fix.
