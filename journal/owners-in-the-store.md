# Owners inside the store

**The problem.** `Store` had about 280 methods, if those promoted from its embedded `table` count, and a `writer` had a dozen more, since it embedded the store.
Any of them could change any field. A reader could not tell which code kept a lease's holder, or an eviction's record, consistent.

**What was done,** in four commits that change no behaviour.

| Owner | It has | It needs of the store |
|---|---|---|
| `lessor.Lessor` | the table of leases, their holders, the log of expiries, and their encoding | nothing. It is told whether a lease has keys. |
| `lockqueue.Queues` | withdrawable keys, unclaimed turns, and the records of evictions and withdrawals | to read keys, through an interface of four methods |
| `collector`, `defragmenter` | how far garbage collection and a pass have got | the table and the readings, so they stay in the package |
| `table`, no longer embedded | keys, records and their indexes | nothing |

`Store` now has 186 methods. The helpers of one command embed the table, and name the store.

**What did not work.** Leases and locks alone took off about 35 methods, which left it far above the limit of 200. The rest came from the collector, and from ending the embedding, which is mechanical.
With no embedding at all, the code read `e.s.table.entry(e.s.table.find(key))`, so the helpers embed the table again.

**Left.** Granting, renewing and ending a lease stay in `Store`, since each needs the users, the quota or the keys. The aim of 120 would also take owners for deletions in slices, for the feed of changes, and for what only an offline store does.

**Checks.** After each step, the first 12 seeds of each kind gave the same digests (`scripts/digests.go`). The simulator's clients do not call the Lock service,
so a throwaway test also ran 36,000 random joins, claims, withdrawals, deletes, ticks and copies, at cluster versions 2 to 4, with 137 evictions. Results, hashes and exports were the same before and after `lockqueue`.

**Cost.** None was measurable, on a machine that was overloaded sixfold. These are medians of 20 short runs, in alternation, in microseconds before and after. Allocations did not change.

| Benchmark | `lessor` | `lockqueue` | collector and table |
|---|---|---|---|
| Put, uniform | 3.67, 3.53 | 3.85, 3.92 | 4.04, 3.91 |
| CompareAndSwap | 7.45, 7.55 | 8.74, 7.90 | 8.68, 7.71 |
| Get | 2.98, 2.93 | 3.04, 2.84 | 3.60, 3.47 |
| Renew | 2.78, 2.90 | 2.75, 3.05 | 3.30, 2.64 |

One program's medians differ by up to a fifth from one series to another, so a change of under 10% would not show.
