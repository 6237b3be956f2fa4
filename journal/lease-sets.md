# Renewals as sets, and ticks in true time

**Problem.** Everything about a lease was tied to commits. A tick counted at most 500 ms, one to a commit ([B154](bugs/b154-slow-lease-clock.md)), and ended at most 750 leases ([B56](bugs/b56-leases-delay-expiry.md)).
The clock could not be made to run faster, because a stream got 64 renewals to a commit and a relay 224 for each voter. Each renewal also needed a session, and updated up to three trees.

## Renewals

- A batch has a set of lease IDs for each credential. Permissions are checked for each lease. One that is denied, or has more than about a dozen keys to check, becomes an ordinary command, and so takes two commits.
- A stream is read while it has room in bytes. Once 64 of its calls are unanswered, each further call names many leases. A relay joins the renewals that wait with one credential in the same way:
  in its test 9,999 of 10,000 are answered in one round trip, where 224 were.
- **Bare IDs were not enough.** A hedge that waits in a paused replica would renew an abandoned lease whenever that woke. So a lease keeps a *stamp*, the sender and sequence number of its latest renewal,
  and a copy that the stamp covers does nothing. It costs 16 bytes. A late copy still counts if another sender has renewed the lease since.
- At first a hedge of a renewal that had run crossed the log again. One seed of `scenario.TestHedgesDoNotProlongAChangeOfLeader` then had a p99 of 27 ms, over its 25. Such a hedge is now answered from the stamp.
  That may not have been the cause: unrelated commits also made that seed pass, and six seeds gave 19 to 24 ms before sets, 18 to 24 with them, and 19 to 24 with this.

## The table

A lease is one record of 64 bytes, in a bucket of 128 ms. A renewal writes the record and moves nothing. A bucket is sifted, in slices, 1.5 s before its time, and only leases that are then about to end enter the trees.
So the order of expiry is what it was, and old entries replay with no code of their own. Exports and listings take a snapshot whose pages are copied on write.
Having the leader list the leases to end in each tick would need no trees, but would leave them for old logs. It was not built.

`go test ./internal/core/store -run xxx -bench Fleet`: a million leases with a key each. These ran on 32 cores at a load average of 100 to 200, so only the ratios within a row say much.

| Three runs each, in turn | Before | After |
|---|---|---|
| A renewal: commands and trees, then sets and buckets | 6.4, 9.2, 6.2 µs | 1.6, 1.8, 1.3 µs |
| A renewal: then reading 32 records together | 3.6, 2.2, 2.5 µs | 1.1, 1.1, 0.84 µs |
| Garbage for a renewal | 212 bytes | 16 bytes |
| An expiry, with its key | 4.7, 7.2, 6.6 µs | 15.5, 7.5, 10.1 µs |
| The same, a second time | 10.6, 6.2, 11.2 µs | 20.7, 13.4, 11.9 µs |

On a quieter machine the old code took 4.9 µs to renew and 3.7 µs to expire. **An expiry costs up to twice what it did** (three times in the worst pair), since a lease now enters the trees at its end, and the last record moves into its slot.
In a profile the trees took a quarter of that time, and deleting the key a third.

## The clock

A tick counts the time since the last, up to 10 s. Three things undid the first attempt, and each has its answer:

| Danger | Answer |
|---|---|
| Renewals fall behind a true clock ([B217](bugs/b217-one-stream-slow-commits.md)) | Sets. Expiry also waits for renewals at any one replica that keeps up with the log, where it took a majority, and lags after a long tick. |
| `TimeToLive` overstates ([B218](bugs/b218-ttl-overstated.md)) | The leader's reply to a read round says how far it has counted. |
| An outage uses up the holders' time | A wait counts for at most 500 ms, or eight recent commits. Only one tick is on its way, so a hang before a restart is never logged. Time in which the leader did not run counts for 500 ms. |

A lease that was renewed since the last tick loses at most 500 ms to the next, however long that is. Stamping each entry with the leader's time was considered instead. But a paused leader's stamp could be older than what its successor counts.

Wrong guesses:

- The lag after a long tick first lasted as long as it was large. Three seeds then found leases overstaying with a healthy quorum. It now ends within 2.5 s.
- A limit of four commits lost time at each change of leader with syncs of 700 ms. With eight, and the leader moved as often as it allows, the clock lost 8.6 s at the onset and under a second in the next minute.
- With such syncs, a leader that was moved every 3 s regardless logged no time for 37 s. A move used to wait only until the first tick was proposed, and now waits until it is applied.
- That was not enough. A first tick that counts a slow election ends no lease, and the second was committed only by the next leader, up to 8 s later. Three of 40 timings of
  `sim.TestChangesOfLeaderDuringSlowCommitsDoNotSlowTheLeaseClock` were late. After a long tick a move now waits for the second too, and none is.
  Four then failed that test's other check, that the lease is alive when as much time has passed as the clock lacked at 20 s. That check was wrong: the clock then
  has yet to count the election under way. It now requires 61 s both of true and of logged time. The limit on lateness is unchanged.

On three real replicas with round trips of 1 s, an abandoned lease of 20 s lasted 22.5 and 22.6 s, where it had lasted over 40.

The allowance for a fast clock is now 0.5% of the TTL, if that is over 500 ms.

## Mass expiry

A tick still ends at most 750 leases, but the leader follows it with more that count no time: up to 7, and one for each 2 ms that a commit waits for links and disks. Replicas apply one in each step.
On three real replicas, one run each, with a key to a lease:

| | Leases | The last ended, after its TTL | A bystander's slowest put | Load average |
|---|---|---|---|---|
| Before | 585,000 | 9.3 s | 53 ms | 155 |
| After | 752,000 | 5.9 s | 67 ms | 78 |

The loads differ, so that shows little more than that bystanders are not stalled. In the simulator, 60,000 leases with syncs of 200 ms now end within 5 s of their deadline, and did not before.

## Still open

- The loop's speed bounds expiry. A lock amid more than about 750,000 leases with keys of the same user can still be over 5 s late.
- A relay reports a wait only with a renewal that it sends, so expiry does not lag for one that gets none through. [Its leases are reprieved instead](held-up-renewals.md).
- This module's client sends a call for each lease, which a relay does not join, and a connection has 1,024 calls to a commit.
