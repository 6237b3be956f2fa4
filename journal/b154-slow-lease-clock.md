# B154: while commits were slow, abandoned leases lasted a multiple of their TTL

**Found by** an independent test of the core.

**How it showed.** A lease of 20 s that was never renewed lasted 52 s when every disk synced in 700 ms, and 39 s beside five puts of 1.4 MB at a time on links of 100 Mbit/s.

**Cause.** The leader had one tick on its way at a time, and a tick counts for at most 500 ms. The rest of each commit's time was lost.

**Fix.** While there are leases, a tick that has not been applied is followed by another after 400 ms. That stops when the leader hears no quorum that takes entries, or has applied no tick for 5 s.

That alone would count up to 5 s of an outage, such as hung disks, against a holder that is waiting for an answer. So expiry lags by the time that was logged
while nothing committed, as it does for renewals that queue, and within the same 5 s. The lag ends 3 s after the stall, when the shortest lease that was renewed since
would run out. Each tick carries it, so a new leader keeps it. A lag that faded slowly was tried first, and a seed of the simulator showed that it prolonged leases granted after the stall.
The two leases above now last 23.2 s and 23.9 s.

A stretch of over 5 s with no commit is an outage, and the rest of it is not counted. A replica does not recover the lag from entries that it replays at a start.

**Cost.** Two fields in ticks, which the store ignores. Slow commits no longer give a holder extra time: one that waits for each answer must still renew within its TTL.
After an outage in which a quorum answered but could not commit, a holder may have up to 5 s less to renew than it had, though not less than 2.5 s on that account.
Of stalls that follow each other closely, only the longest is made up for.

**Test.** `sim.TestSlowCommitsDoNotSlowTheLeaseClock`. `sim.TestAStallDoesNotProlongALeaseThatIsGrantedAfterIt` is for the first attempt's fault. `sim.TestALeaseThatIsRenewedOutlastsAnOutage` passed before too, and fails without the lag.
