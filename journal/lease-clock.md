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

## The exact rules

[The guarantees](../docs/guarantees.md#6-leases) give users the bounds. These are the rules behind them, at cluster version 4.

- A renewal counts once it is committed, and then holds for the TTL from when it was *sent*. A copy that was held up, such as a hedge, adds nothing.
  If another sender has renewed the lease since, or its ID has been granted again, the copy is known for at least 32,768 further such changes among all leases. After that it counts once more.
- **The clock's rate is assumed.** Leases run on ticks that the leader measures with its monotonic clock, so the time of day does not
  matter. Over one TTL, that clock must not gain more than **500 ms, or 0.5%** of a TTL over 100 s. A slow clock only delays expiry.
- An abandoned lease lasts its TTL, that allowance, 500 ms more, and the wait for the next tick. Slow commits make it late by a few commits, whatever its TTL.
- An outage prolongs leases by nearly its length, since nobody can renew during one. A wait for a commit counts for at most 500 ms, or eight times as long as a recent commit took, up to 10 s.
  So a single stall is an outage, and stalls that recur within ten times their length are not. A wait is also an outage if no quorum was heard for over 500 ms and two such commits.
  A new leader counts from when the last tick was proposed, if its proposer says so before the election ends, and otherwise from when that tick arrived.
- Leases that run out together end as fast as the replicas can delete their keys ([figures for a million](bugs/b56-leases-delay-expiry.md#a-million-on-real-replicas)).
  Meanwhile the users who granted them take turns, each with their latest. So a crowd delays only its own user's leases, and only those that run out before it is over.
  A lock does not wait for its crowd, however large: each tick first ends up to 64 leases that clients are asking about. That is by `TimeToLive`, or by a key that is read, compared, watched by itself, or first in a list.
- While renewals queue at a healthy replica that keeps up with the log, or at a majority, expiry lags by as long as they have waited there, up to **5 s** (`MaxRenewalWaitMillis`).
  After a tick of over 500 ms it lags by twice the excess, and by the excess for 2.5 s more. While the leader and a majority use nine tenths of their cores or quotas, and for 2 s after, renewals may be waiting unread,
  so it lags by the whole 5 s. These do not add up. A trusted relay says how long each renewal has waited in it, and for 2.5 s that counts as part of the wait at the replica. [A replica that forwards is no relay for this](bugs/b2450-forwarder-delays-expiry.md).
  A renewal that is held up anywhere else is not waited for, with one exception.
- **Behind a frozen relay** a lease gains up to **5 s**, less any such lag at the time. That applies if the relay renewed it last, for one of etcd's clients, and has been silent to the leader for 1.5 s with its connection open.
  If it has no connection to the leader, [any other replica's or relay's word counts](bugs/b2451-frozen-relay-far-from-leader.md).
  It ends 2.5 s after the relay is heard again, or its connection closes. No other lease is affected. So a lease that is renewed every third of its TTL outlasts a freeze of two thirds of it and 5 s.
  But etcd's Go client gives up after a TTL without an answer. A relay whose machine loses power looks frozen, so dead holders behind it are found 5 s later.
- One case has a longer lag. If input that came while those processors were used up is still waiting at any voter, expiry lags by twice as long as it has waited, up to **30 s** (`LongestUnreadMillis`).
  That counts input in three of 16 client sockets chosen at random (TCP, on Linux), and renewals that have been read and wait for the replica's loop.
  So whatever clients send, the lag is at most 5 s while a majority has processor time to spare, and 30 s otherwise.
- A lease lasts at least as long as `TimeToLive` says, from when that was asked, if the leader's clock does not gain. The answer goes by the ticks and is
  rounded down. So it can be a second lower or higher than etcd's, and 0 does not mean expired: -1 does.
  While commits stall it counts up to 10 s of the stall, and so may rise again afterwards. After an election it waits for the new leader's first tick.
