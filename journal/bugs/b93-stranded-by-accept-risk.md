# B93: `accept-risk` strands clients that had followed replaced members

**Found by** an independent test of the operator's tools.

**How it showed.** A native client and a relay had followed the members as those at their endpoints were replaced. After `accept-risk` they dialled only the old addresses, for good.

**Cause.** At a change of history both forgot the members that they had found, even the one that had told them of it.

**Fix.** If the cluster's ID is the same, they keep those members, and take the next list whatever its index. After a restore they begin from their endpoints, as before.

**Cost.** None.

**Test.** `relay.TestARelayAndAClientKeepTheMembersThatTheyFoundAtAnAcceptedRisk`.
