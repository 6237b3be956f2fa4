# B1260: with slow commits, KeepAlive gave up leases that it had just renewed

**Found by** an independent test of slow disks.

**How it showed.** Every disk synced in 2.8 s, and every renewal was answered in about 6 s. This module's client gave up 8 and 17 of 20 leases of 10 s, which then expired. etcd's client lost none.

**Cause.** The client [takes a long delay off the TTL](b54-slow-renewals.md) that it reports, and runs several renewals side by side. `clientv3` takes each answer as the latest, and then rests for a third of its TTL.
So an older answer shortened a newer one's deadline. And during the rest the renewals that were on their way were cancelled as unwanted, so the next began too late.

**Fix.** `clientv3` never gets an older answer after a newer. Renewals that are on their way go on during its rest, for up to as long as the last answer took.
If an answer took over 2 s and no other renewal is on its way, one more begins at once. No second begins unless `clientv3` has asked since, so an abandoned lease is not kept.

**Tried, and dropped.** The first fix held each further answer until `clientv3` asked again. An independent attempt to break that found a session alive 2.3 s after a rival had its lock, and a revoked lease called alive. Answers are no longer held, and neither shows.

**Cost.** While answers take over 2 s, a lease may be renewed once more after its `KeepAlive` has been cancelled.

**Test.** `client.TestKeepAliveOutlastsAnswersThatComeLateAndTogether` fails without the fix, and `TestKeepAliveReportsNoRenewalLaterThanItsAnswerCame` with the first. Nine real runs with thirty clients each lost no lease.
