# B1053: a renewal that was forwarded counted twice

**Found by** an independent test of relays and forwarding.

**How it showed.** A follower's links narrowed, and it began to forward. Renewals that it had already taken were answered by its peers, and renewed their leases again when the first copies arrived. 89 of 100 abandoned leases ended up to 9 s late.

**Cause.** A renewal from etcd's API has no identity. The replica stamped its copy with its batch, and the relay stamped the other with its set, so neither covered the other.

**Fix.** The switch names each renewal before it goes to the replica, as it does writes, and the forwarded copy has the same name. The log has always been able to carry that, so no cluster version is needed.

**An independent attempt to break it did.** A renewal that is costly to check is logged as a command, which opened the switch's one session for its user. A second user's leases of 20 and 32 keys were then refused, and expired, with no fault.
The frontend now lends such a renewal its own identity, as it did before (`steadyhand.TestEachUsersRenewalCanBecomeACommand`). So a renewal of that kind could still count twice.
A second attempt showed that, with 87 of 100 leases up to 4 s late.

**Second fix.** Such a command keeps its stamp in its body, apart from the identity that it is lent, and cluster version 3 renews under that stamp. Older programs ignore the two fields.
A session for each user would have needed no version, but the two copies' credentials can differ. In the same case none of the 100 was then late.

**Cost.** Up to 16 more bytes of log for each renewal from etcd's API. Those that are taken back are forwarded one call at a time, and not in sets.

**Test.** `forward.TestAForwardedRenewalCoversItsFirstCopyAndNoLaterRenewal` fails without the fix. In the case that showed it, none of the 100 was then late.
`sim.TestAForwardedRenewalOfALeaseWithManyKeysCountsOnce` fails without the second.
