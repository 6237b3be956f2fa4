# B1260: with slow commits, KeepAlive gave up leases that it had just renewed

**Found by** an independent test of slow disks.

**How it showed.** Every disk synced in 2.8 s, and every renewal was answered in about 6 s. This module's client gave up 8 and 17 of 20 leases of 10 s, which then expired. etcd's client lost none.

**Cause.** The client [takes a long delay off the TTL](b54-slow-renewals.md) that it reports, and runs several renewals side by side. `clientv3` takes each answer as the latest, and then rests for a third of its TTL.
So an older answer shortened a newer one's deadline. And during the rest the renewals that were on their way were cancelled as unwanted, so the next began too late.

**Fix.** `clientv3` gets one answer for each time that it asks, and never an older one after a newer. Another is held until it asks again, which also starts a renewal. Renewals go on during its rest, for up to as long as the last answer took.

A first version let a request that crossed with an answer cut that time short. It still lost 3 leases of 200 in ten real runs.

**Cost.** After a late answer, renewals that are on their way may be retried for that much longer once `KeepAlive` has been cancelled.

**Test.** `client.TestKeepAliveOutlastsAnswersThatComeLateAndTogether` fails without the fix. Nine real runs with thirty clients each lost no lease.
