# The lease clock in the store

**Problem.** Expiry must be the same on every replica, must never take a lease that was renewed on
time, and must not be put off by changes of leader.

**Choice.** The store has no clock but the sum of the ticks in the log. A tick names the time it was
measured from, and is ignored if that is not the present time, so two leaders cannot both count one
stretch. It is capped at 500 ms, so a leader that was paused cannot expire everything on waking.
One tick is on its way at a time, so commits that took longer than that slowed the clock ([B154](bugs/b154-slow-lease-clock.md)). [lease-sets.md](lease-sets.md) has since changed the cap, the allowance and the table.
Timers on the leader, as in etcd, were not tried: they restart with each leader unless checkpointed.

**Slack.** The tick after a renewal may include up to 500 ms from before it. So a deadline is the
clock, plus the TTL, plus 1,000 ms; the other 500 ms allows the leader's clock to run fast by that
much over one TTL (5% at 10 s, 0.8% at 60 s). `TimeToLive` leaves the slack out.

**Cost.** Leases are in a map and in a tree ordered by deadline and ID, which also fixes the order of
expiry and of export. A renewal among 40,000 leases took 1.1 to 1.5 µs, session included. A tick that
expired 5,000 leases of one key each, among 2M keys, held the loop for 11 to 12 ms (19 at worst). So a
tick now stops at 750 leases or keys, which took 1.7 to 1.9 ms (2.9 at worst, but 8.3 in one profiled
run on a busy machine). `Overdue` tells the leader that more are waiting, and it then ticks every 10 ms,
so 40,000 need 54 ticks. Keys are attached by links between their entries, kept up by the same code for writes and for
imports, so the end of an import has nothing to rebuild.
