# B1200, B1201: a second outage used up leases (partly open)

**Found by** reading ([K30](../admitted-faults.md)), and then staged in the simulator. It was not tried on real processes.

**How it showed.** All disks hung for 3 s or more. A lease of 6 s was renewed, and 3.5 s later they hung for 9 s. The lease was gone within 2 s of their return. Frozen links did the same after a first freeze of 6 s.

**Cause.** A stall that recurs counts as lease time, or [the clock would run slow](b154-slow-lease-clock.md). Expiry is then to lag by that time until holders are back. That failed in three ways.

- The lag went in a field that the state machine caps at 5 s, though a tick counts for up to 10 s.
- It lasted 2.5 s. A holder that was cut off too has backed off, and may need as long as the stall took.
- B1201: the next tick replaced it, if that too was over 500 ms. After ticks of 4 s and 0.6 s the lag was 0.1 s.

**Fix.** The lag also goes in the tick's other field, whose cap is 30 s. The highest that has not lapsed counts. Only the leader's choice changes, so no cluster version is needed. A leader that runs `cae2f07e` behaves as before.

**Undone, and so still open.** The lag was also made to last as long as the stall's excess. Seed 1339 of `sim.TestSeeds` then found an abandoned lease of 2 s alive after 6.1 s with a healthy quorum.
It lasts 2.5 s again, so a holder that takes longer to come back can still lose its lease. One case of the test below is expected to fail.

**Tried, and dropped.** Every silence of over 2.5 s was taken for an outage. That kept the lease too, but lateness grew with the TTL.

| How late an abandoned lease ends, in one simulated run each | Before | With that | With the longer-lasting lag |
|---|---|---|---|
| 60 s, with all links frozen for 5 s of every 10 | 17 s | 78 s | 17.5 s |
| 10 s, with round trips of 0.8 s and a move of the leader asked for every 3 s | 8.2 s | 8.2 s | 15.1 s |
| 60 s, likewise | 11.6 s | 11.6 s | 11.6 s |

**Cost.** For 2.5 s after a recurring stall, expiry can lag by up to 9.5 s, where it was 5.

**Tests.** `sim.TestASecondOutageDoesNotUseUpALease` and `lease.TestASlowTickDoesNotCutShortTheGraceAfterALongOne`. Both fail without the fix.

## Other doubts about leases

These were staged at the same time, with leases of 10 and 60 s.

| Row | Fault | Ended after its TTL by |
|---|---|---|
| K29 | Round trips of 0.8 s | 2.8 and 3.3 s |
| K29 | Round trips of 0.1 s, and a new leader every second | 1.7 and 4.4 s |
| K29 | The leader pauses for 1.5 s in every 2 or 4 | 1.1 s |
| K34 | Every clock gains 0.8% | 1.0 and 0.6 s |
| K34 | Every clock gains 5% | 0.5 s, and 1.9 s early |

So K29's 7 s can come from elections over long links, as in the first table. Every lease ended. Each change of leader lost the clock about one message's delay, which a successor cannot count without risking an early end.
A lease ended early only beyond the stated rate. Replicas whose clocks all gain see just what true ones would see in a slower world, so no rule can prevent that.
