# Leases for a fleet

**Problem.** With [renewals as sets](lease-sets.md) the log was cheap, but the rest of the way was not. An expiry had come to cost twice as much. A relay's loop handled each renewal,
and this module's client made a call for each lease. A frozen relay cost leases. The figures here are from 32 cores at a load average of 20 to 130, so only pairs say much.

## The table

A profile of `BenchmarkFleetExpiry`, with a million leases, was nearly all cache misses, one after another: two of Go's maps, the record, two trees, the key and its place in the index.

- Both maps are now an `idmap.Map`, whose cells can be asked for ahead.
- A tick takes 32 leases from the queue at a time, and asks for all that ending them will touch. Their searches of the index go in step.
- A lease is in the tree of those with keys or in that of the rest, where it was in two. The order of expiry is the same.

| Three runs each, in turn | Before | After |
|---|---|---|
| An expiry, with its key | 4.9, 8.1, 14.1 µs | 3.2, 6.2, 6.1 µs |
| A renewal | 0.50, 0.67, 0.95 µs | 0.43, 0.71, 0.87 µs |

**Wrong guess.** A renewal was expected to take a quarter of the time. It gained nothing beyond the noise: 60% of it is now in the prefetch instructions themselves, probably in walks of the page table. Huge pages were not tried.
It is still over a million a second.

On three real replicas, 750,000 leases with a key each ran out within one second. In one run each, the last ended 4.2 s after its TTL before, and 3.3 s after. A bystander's slowest put took 180 and 25 ms.
One of those seconds is every lease's allowance. The delay still grows with the crowd, so [B56](bugs/b56-leases-delay-expiry.md) stays open for larger ones.

## The relay

Renewals are gathered on their callers' goroutines (`relay/renewals`), and the loop sees a set as one call. While any set is unanswered, the next waits for up to 2 ms, and it grows until it is sent.
The first 6 MiB of them need no account for each holder, which had been 4% of a relay's time. A set names the lease 0 first, so it never becomes a command, and needs no session whatever its users may do.

Workers with a credential each cannot share a set. A link took 224 renewals in a round trip, and a connection 1,024 calls, so slow commits would have cost such a fleet its leases.
A link now takes 4,096, and a connection counts renewals only by their bytes. A set with several credentials was considered, but each would have to be checked where the frame is read.

Two profiles of 8 s, at about 100,000 renewals a second, give these times for each. They include 2,000 other commands a second, and other changes lie between them. The second run lost no lease and failed no call.

| | Before | After |
|---|---|---|
| A relay's loop and `Submit`, less the scan of its watches | 13.8 µs | 3.7 µs |
| The leader's `Submit` | 0.21 µs | 0.08 µs |
| The store | 0.50 µs | 0.31 µs |

**Not shown.** A run for 300,000 renewals a second through relays had a load average of over 100, and its generator was up to 15 s late. It registered 236,000 workers with leases of 3 s, and lost 213 of those.
So the gain of this change by itself, and that rate, have yet to be measured on a quiet machine.

## The client

`KeepAlive` asks for all the leases that are due at once, twice a second. Those of one millisecond now go as one call, up to 1,024 to a call.
A set is given up when none of its leases is wanted. So one that was abandoned while its set was held up can be renewed that once.

## A frozen relay

Nothing can tell the dead behind a frozen relay from the living. So whatever saves the one keeps the other, and must be short and narrow.

| Design | Why not |
|---|---|
| All expiry lags while any relay is silent | One slow machine would keep every dead holder's lock. |
| A relay shows that it lives through the log | One that was killed would look frozen, though its clients move at once. |
| A second TTL for its leases | It doubles the time to find that a rack has died with its relay. And etcd's Go client gives up after one TTL without an answer, whatever the lease does. |

**Chosen.** A relay pings every voter twice a second with the session of its renewals. The leader's ticks name those that are connected and silent. A lease whose stamp has such a session is put off by 500 ms at a time,
within the 5 s that promise 6 already allowed. So a lease of 15 s outlasts a freeze of 15 s, if its holder goes on renewing. It does not help one that has given up.

**Tests.** `sim.TestOnlyALeaseBehindASilentRelayIsSparedAndOnlySoLong`, `steadyhand.TestALeaseOutlastsTheSilenceOfItsRelay`, `relay.TestWorkersWithACredentialEachAreRenewedInOneRoundTrip`,
`client.TestLeasesThatAreDueTogetherAreRenewedAsSets`, and those of `relay/renewals` and `idmap`.
