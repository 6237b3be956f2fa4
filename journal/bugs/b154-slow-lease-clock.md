# B154: while commits are slow, abandoned leases last a multiple of their TTL

It is fixed: see [lease-sets.md](../lease-sets.md). This entry records the attempts that failed before that.

**Found by** an independent test of the core.

**How it showed.** A lease of 20 s that was never renewed lasted 52 s when every disk synced in 700 ms, and 39 s beside five puts of 1.4 MB at a time on links of 100 Mbit/s.

**Cause.** The leader has one tick on its way at a time, and a tick counts for at most 500 ms. The rest of each commit's time is lost.

**What was tried.** A tick that had not been applied was followed by another after 400 ms, for up to 5 s. So as not to count an outage against a holder, expiry then lagged
by the time that was logged while nothing committed. A lag that faded slowly prolonged leases that were granted after the stall, so it was made to end after 3 s.
The two leases above then lasted 23.2 s and 23.9 s.

**Why it was undone.** An independent test of that fix found three ways in which it ended leases early, which is worse than ending them late:

- A stream's renewals are served 64 to a commit, and fell behind a clock that no longer waited for commits ([B217](b217-one-stream-slow-commits.md)).
- `TimeToLive` did not know of the ticks that were on their way ([B218](b218-ttl-overstated.md)).
- A hang before a restart used up the time that holders had to reconnect. After a hang of 5 s and 12 s down, 12 of 30 leases of 7 s expired, where none had before.

Another attempt must deal with all three. Reading more of each stream would only move the first to a larger number of leases.

**A second attempt** let only two ticks be on their way, which the slack covers, so that `TimeToLive` stayed true. In the simulator a lease of 60 s then lasted about 71 s in place of 91 s with syncs of 700 ms,
and 108 s in place of 176 s with repeated stalls. That is still late. And of 1,000 leases on one stream, with syncs of 1 s, all expired, where none does now. It was not kept.
Any faster clock lowers the number of leases that a stream can keep, unless the leader is told of renewals that replicas and relays have not yet read.

**No third attempt was coded,** for this reason. With commits of *c* seconds, a stream now keeps about 64 × (TTL + 1) / 0.5 leases, whatever *c* is. A true clock with the whole lag of 5 s would keep 64 × (TTL + 6) / *c*.
For a TTL of 10 s that is fewer once *c* is over 0.73 s. So any bound on lateness ends some leases that live today, unless streams and relays report what they have not read, and a late lease is the lesser harm.

**Cost.** While commits take over 500 ms, a dead holder's keys and locks are freed late.

**Test.** `sim.TestSlowCommitsDoNotSlowTheLeaseClock` failed until the fix. `sim.TestALeaseThatIsRenewedOutlastsAnOutage`, `sim.TestAStallDoesNotProlongALeaseThatIsGrantedAfterIt`
and the tests of B217 and B218 pass, and hold what a fix must keep.
