# B380: an outage soon after a slow commit used up leases

**Problem.** With [ticks in true time](../lease-sets.md), a wait counted for up to eight recent commits. So after a commit of 1.25 s, an outage of 10 s counted in full, though nobody could renew.

**How we knew.** Three real replicas had 6 s of slow commits, 5 s of health, and then 10 s in which every packet was dropped, the clients' too. One run each:

| Build | TTLs of the leases that holders lost |
|---|---|
| `e153f93` | 3 s, with etcd's client only |
| Ticks in true time | 3, 5 and 10 s, and 3 s with this module's client too |
| With the fix | 3 s, with etcd's client only |

**Wrong guesses.** Pausing or killing a majority, or freezing only the peers' links, did not show it. Either a leader that had not run took over, or, probably, renewals were waiting at the replicas when the outage ended.

**Fix.** A wait in which no quorum was heard for over 500 ms, and over two recent commits, is an outage. Slow disks, long links and elections leave the peers audible.
To treat every silence so would be simpler, but pauses that recur would then slow the clock again ([B154](b154-slow-lease-clock.md)).

**Left as it was.** Hung disks after a slow commit still count, as may a second outage within ten times the length of a first of up to 10 s.

**Test.** `sim.TestAnOutageAfterSlowCommitsDoesNotUseUpALease` fails without the fix.
