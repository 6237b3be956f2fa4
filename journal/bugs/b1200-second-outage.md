# B1200, B1201: a second outage used up leases

**Found by** reading ([K30](../admitted-faults.md)), and then staged in the simulator.

**How it showed.** All disks hung for 3 s or more. A lease of 6 s was renewed, and 3.5 s later they hung for 9 s. The lease was gone within 2 s of their return. Frozen links did the same after a first freeze of 6 s.

**Cause.** A stall that recurs counts as lease time, or [the clock would run slow](b154-slow-lease-clock.md). Expiry is then to lag by that time until holders are back. That failed in three ways.

- The lag went in a field that the state machine caps at 5 s, though a tick counts for up to 10 s.
- It lasted 2.5 s. A holder that was cut off too has backed off, and may need as long as the stall took.
- B1201: the next tick replaced it, if that too was over 500 ms. After ticks of 4 s and 0.6 s the lag was 0.1 s.

**Two attempts with a lag for all leases.** The first raised its cap to 9.5 s, which weakened promise 6. The second also made it last as long as the stall.
Seed 1339 of `sim.TestSeeds` then found an abandoned lease of 2 s alive after 6.1 s with a healthy quorum. A lag cannot do both jobs, since it also prolongs leases from which the stall took nothing. Both are undone.

**Fix.** From cluster version 3 the store remembers each long tick for as long again, and at least 2.5 s (`lease.Stall`). Meanwhile a lease that was last renewed before it, and has run out only by its excess, is reprieved.

- A holder has what its lease had left when the stall began, or as long as the stall took, whichever is less.
- An abandoned lease regains no more than the stall took, so it never has more time with a healthy quorum than any other.
- A lease whose end is further off regains nothing, so lateness does not grow with the TTL. It is that of "a few commits", which promise 6 always allowed.

The lag is again at most 5 s. For B1201, the highest that has not lapsed counts.

A holder that misses the gap between two stalls that both count is still charged with the first. It sent nothing that could be committed when others could, and so looks just like a dead one. To spare it is the rule below.

**Tried, and dropped.** Every silence of over 2.5 s was taken for an outage. That kept the lease too, but lateness grew with the TTL.

| How late an abandoned lease ends, in one simulated run each | Before | With that | With the longer-lasting lag |
|---|---|---|---|
| 60 s, with all links frozen for 5 s of every 10 | 17 s | 78 s | 17.5 s |
| 10 s, with round trips of 0.8 s and a move of the leader asked for every 3 s | 8.2 s | 8.2 s | 15.1 s |
| 60 s, likewise | 11.6 s | 11.6 s | 11.6 s |

**Cost.** A lease that runs out in a recurring stall, or within as long again, ends later by up to that stall's length, as after any outage. Before the upgrade is finalized, B1200 is as at `cae2f07e`.

**Tests.** `sim.TestASecondOutageDoesNotUseUpALease` and `lease.TestASlowTickDoesNotCutShortTheGraceAfterALongOne` fail without the fix. `store.TestAStallGivesBackOnlyWhatItTookAndOnlyForAsLongAgain` holds the limits.

Three real replicas had their disk frozen for 3 s, and then for 9 s. A lease of 6 s was granted 1.5 s before the second. It lasted 4.3 to 5.5 s after it in eleven runs, and 1.0 to 1.5 s in five at `cae2f07e`.

**An independent attempt to break it** had 2,866 leases under recurring stalls, restarts and backups. None ended early, the latest was 8 s late, and no session was lost.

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
