# A check of the staged core

An attempt to break the state loop, the sessions' rings, the duplicate cache, the shares and the shards, made apart from their writing.
All runs used real processes on a busy machine. The code was `9d62d1f` to `c8ae876`.

A soak is 90 s of recorded load and random faults, whose every answer is replayed by a model of etcd. All but the first two gave each replica two shards.

| Promise | Check | Result |
|---|---|---|
| No lost or repeated write, stale read or gap in a watch | 14 soaks (one of 30 s), the last four at `c8ae876`. Three had sleeps of up to 1.2 s planted in the state loop. | Held |
| No data race | Three of those, built with `-race` | None reported |
| Abandoned leases end | The same soaks | **Two failed**: see below |
| Exactly once, with long rings | Three clients of 1,500 callers each, 1.3 million puts, and ten each of pauses, kills and emptied folders | Every version and last revision was exact on each replica |
| Shares of memory and time | 18 kinds of abusive client | Held |
| A stuck stage is noticed | One state loop of three blocked for 25 s, as leader and as follower | Convicted and replaced, but `/livez` passed: [B415](bugs/b415-stuck-state-loop-looks-alive.md), fixed |
| [Only ended streams are taken back](bugs/b304-readmit-only-what-ended.md) | etcd's client with an expired token, three cuts of 4 s, and then a new password | The watch and renewals outlived each cut. A second stream and a reopened one were refused. The new password ended the watch. |

## B416: two leases ended late

At `f75e14b`, with three replicas at their quota, an abandoned lease of 3 s was still listed 6.4 s after its grant. The checker allows 2.5 s beyond the TTL.
Just after the grant, a follower was unplugged for 1.3 s and then copied state, and a relay was paused for 0.6 s. The leader had been replaced 6 s earlier.

At `c8ae876`, with the same set-up and another seed, one of 4 s was there after 10.8 s, of which 2 s were a power cut of every replica. It was already 2.6 s late when that began.

Both are within the 5 s by which [expiry may lag](../docs/guarantees.md#6-leases), but nothing logs the lag, so it is not known whether any of its stated conditions held.
Four shorter runs that logged it did not fail. They showed lags of 3.9 s from renewals waiting at one follower, and of 5 s after a long tick. The first guess, the relays' waits, was in none of the lines sampled.
The next guess: after one slow commit, `renewalWait` takes a follower that is eight such commits behind for one that keeps up. There is no test, since it cannot be reproduced at will.

That guess is [B430](bugs/b430-laggard-holds-expiry.md). With it fixed, both seeds and a new one were clean in that set-up, in 386,000 requests. A soak does not repeat exactly, so the cause is likely and not proved.

## Left as it is

etcd's client stays at a replica whose state loop is stuck, as it does at a frozen one, until that replica is too far behind to serve.
That took about 12 s here, in which 4 of 12 watches stood still and 3 of 12 leases of 10 s were lost. This module's client lost nothing.
The consensus loop now knows within a second, so it could send those clients away, as `noteLeftBehind` does for a slow disk.

## Changed tests

Those changed by the stages' redesigns keep their assertions. B304's now holds its stream open through the cut, and no longer retries, which is stricter.
`TestChangesOfLeaderDuringSlowCommitsDoNotSlowTheLeaseClock` still refuses an expiry before the TTL, and has the same late limit.
The commits that only moved packages were checked only for tests that had vanished: none had.

## Not tried

TLS on several shards, more than two shards under faults, rings at their limits, receipts' limit of 24 hours, readmission at a relay, and runs long enough to show a slow leak.
