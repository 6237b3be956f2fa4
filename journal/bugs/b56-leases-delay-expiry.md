# B56: a crowd of leases kept an abandoned lock

**Found by** an independent test of hostile clients.

**How it showed.** A user with no permission granted three million leases that ran out in the same second. Another user's abandoned lock of 3 s was freed after 43 s.

**Cause.** Leases ended strictly by deadline, 750 a tick, with at least 10 ms between ticks. One client can grant faster than that.

**Fix.** Of the leases that have run out, those with keys end first, from an index of their own. The lock is now freed after 4.0 s. And once expiry is a second behind,
each tick follows the last without the pause.

A user who may write could still give every lease a key, or keep a large delete under way, during which replicas may differ on which leases have keys. So a lease now records who granted it.
When more have run out than a tick can end, or one has waited a second, the usual order takes turns with each such user's latest lease, and with the latest of all. A crowd therefore delays no other user.
Nor does it delay a lease of the same user, or of nobody while authentication is off, that runs out after it.

**Left open.** A lease with keys that runs out amid a crowd of such leases still waits with it, if both have one user or authentication is off. Nothing in the log tells them apart.

**An attempt on that, not kept.** Since the lock may be any of the crowd, all must end in time. So a tick was let end a quarter of the leases that had run out, if that is over 750. That passes the test, which counts ticks.
But each lease is a revision with an event, and a tick holds the loop of every replica at once. On three real replicas, on a crowded machine, with one key to a lease, in two runs each:

| | Leases | The last ended, after its TTL | A bystander's slowest put |
|---|---|---|---|
| As it is | 748,000 and 797,000 | 8.7 and 11.2 s | 106 and 66 ms |
| A quarter in each tick | 797,000 and 611,000 | 3.6 and 3.9 s | 823 and 877 ms |

So anyone who may write could stop everybody for most of a second, and for longer with more leases, which is worse than a late lock. A larger fixed number only moves the limit. So does any order or pace:
at [2.4 µs a lease](../lease-clock.md), a loop that did nothing else would end two million in 5 s, and only memory bounds their number. To keep the promise, the cluster would have to refuse leases with keys beyond some number, which was not tried.

**Cost.** A renewal updates up to three trees, where it updated one, and a lease has 8 more bytes in each. In a backlog, leases do not end in the order of their deadlines. It changes what a logged command does, so keys come first only in entries
of edition 1 (`version.Rules`), and turns only in edition 2. The state's format is 9.

**Test.** `store.TestLeasesWithoutKeysDoNotDelayTheEndOfALock`, `TestLeasesWithKeysDoNotDelayTheEndOfALock` and `TestOneUsersLeasesDoNotDelayTheEndOfAnothersLock`. All fail without the fix.

**Closed too soon.** When [expiry ceased to wait for commits](../lease-sets.md#mass-expiry), the open part was called fixed. Its test gave way to `sim.TestALockAmidLeasesWithKeysEndsInTime`, which only bounds the delay for 60,000 leases.
But the delay still grows: the last of 752,000 ended 5.9 s after its TTL. So `store.TestALockAmidLeasesWithKeysEndsInTime` is back, with its old crowds and limit, as an expected failure: 9 ticks amid 7,500 leases, and 39 amid 30,000.

## A lock is a lease that somebody asks about

"Nothing in the log tells them apart" was the wrong turn. The replicas can: nobody can see that a lock is late without reading, comparing or watching its key.

While a tick leaves a backlog, a store notes the leases of it whose keys are asked about, up to 64. After each tick the state loop also looks up 512 of the keys that are watched singly, in turn.
Replicas put these IDs in their reports, and the leader in its next tick, which ends those first that have run out by its own measure. So the hint is local, and only what is logged changes the state. Without a backlog a read pays one test of a flag.

| Not built | Why |
|---|---|
| End the whole crowd at once, and write the deletions later | Each is an event, in order. The lock's waiter would hear no sooner, and every other watcher would wait behind them. |
| Have logged transactions mark the leases that they touch | A waiter further back in a line only reads and watches. |
| Refuse leases beyond some number | It would fail calls that succeed on etcd. |

`store.TestALockAmidLeasesWithKeysEndsInTime` keeps its crowds and its limit, and now passes. It used to look at the lock behind the store's back, and now also asks as a client does, in four ways.
`sim.TestAWatchedLockEndsAheadOfItsCrowd` has a watch at a follower. Without the look at watched keys, that lock ends last of 40,000.

**Left.** A key that is seen only through a watch of a range goes with its crowd, and so may a lock while clients ask about more of the crowd than 64 a tick. So the test in its old form stays too, as the expected failure `store.TestALeaseThatNobodyAsksAboutEndsInTime`. The fix also caused [B720](b720-wanted-lease-filed-twice.md).

## A million on real replicas

    go test ./cmd/steadyhand -run xxx -bench MassExpiry -benchtime 1x

One user's million leases, with a random key each, run out within one second on three replicas. Times include the second that every lease is allowed.

| 32 cores | A watched lock among them was freed, after its TTL | The last ended | A bystander's slowest put |
|---|---|---|---|
| Quiet, three runs | 1.00, 0.92, 1.00 s | 3.0, 3.2, 3.0 s | 32, 31, 27 ms |
| Shared with other work | 0.93 s | 2.8 s | 19 ms |

So the lock is no later than if it were alone, and at a million the whole crowd ends within the 5 s too. Expiry itself was not made cheaper: in a profile of `BenchmarkFleetExpiry` it takes 2.9 µs, of which the trees and deleting the key are about a third each.

## Watched ranges, and what no order can do

A watched range of up to 16 keys now counts as asking about them all, which covers a watch of a lock's or a service's prefix. Ranges are heeded only while under half of the 64 places are taken, so they cannot crowd out a lock that is read.
No replicated rule changes. `sim.TestALockInAWatchedRangeEndsAheadOfItsCrowd` fails without that.

The rest cannot be mended. Each lease's end is a revision with an event, which takes every replica some least time. So the last of *n* ends after *n* times that, in any order, and a watch of the whole crowd sees it.
Only refusing leases could bound that, and it would fail calls that succeed on etcd. Promise 6 therefore says that a crowd ends as fast as its keys can be deleted.
