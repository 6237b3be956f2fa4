# B217: while commits were slow, leases that were renewed on time over one stream expired

**Found by** an independent test of the fix for [B154](b154-slow-lease-clock.md), which caused it.

**How it showed.** One LeaseKeepAlive stream renewed 500 leases of 10 s, each third of the TTL. When every disk took 1 s to sync, for 25 s, all 500 expired. Before that fix none did.

**Cause.** A stream is not read while 64 of its renewals are unanswered, so it gets about 64 to a commit, and expiry does not wait for those that are unread.
The clock used to advance by at most 500 ms to a commit, so the two slowed together. The fix ran the clock at full speed.

**Fix.** The fix for B154 is undone. The limit of 64 stays, which by arithmetic is enough for about 1,400 leases of 10 s on one stream, however slow the commits.
etcd's Go client gives up a lease after a TTL without an answer, and lost most of the 500 with that fix and without it.

**Cost.** B154 was open again, until [renewals became sets](../lease-sets.md).

**Test.** `sim.TestLeasesThatShareAStreamOutlastSlowCommits`, which imitates the stream's limit. With the fix for B154 it loses all 500 leases.
