# The store's layout

**Problem.** A prototype that kept values in a B-tree on the Go heap had a p99 of 43 ms with only
200 MB of state, and 4.9 ms with the collector off. The store must hold 2 GB where the collector
does not see it, and apply 60,000 writes a second on a goroutine that has other work too.

**Choice.** Records (a 96-byte header and the value) and keys live in `mmap`ed pages of one size
class each, and refer to each other by number. A key's versions form a chain. Three indexes lead
to them: by hash, by key order, and by order written.

**First attempt: libraries for all three.** Go's map and two tidwall B-trees of record numbers. I
guessed that a put would take under 3 µs. It took 6. In the profile a third of the time went on
deleting the replaced record from the write-order tree, and a fifth on finding the key. Those were
cache misses, which on the test VM seemed to cost about 300 ns each, three times what I had assumed.

**Second attempt: count the misses.**
- Write order is a list of 256-cell blocks, and a record knows its cell. Removal is one store.
- The hash index uses linear hashing inside the arena, so it grows without a pause.
- Key order is a small B-tree of leaves, which carry eight telling bytes of each key.
- `Apply`, `Tidy` and `Export` load the memory for a group of items in tight loops first, so that
  the misses overlap.

`go test -bench . ./internal/store`: 2M keys of 1 KB written in random order, a full history, 3,000
sessions, 32 commands an entry, tidying included. These are single runs on a VM busy with other work;
the second attempt's ran on four shared cores, and a repeat with those oversubscribed was about three
times slower. The four changes were not measured apart.

| | Libraries | Now |
|---|---|---|
| Put, uniform / zipf | 6.0 / 4.2 µs | 1.9 / 1.8 µs |
| Compare and swap | 5.1 µs | 2.2 µs |
| Get | 3.0 µs | 2.4 µs |
| Go heap | 166 MB, 130,000 objects | 11 MB, 45,000 objects |
| Memory / (keys + values + history limit) | 1.21 | 1.20 |

**Third attempt: cold caches.** A real leader spent 7 µs a put in `Apply`, not 1.9. Its entries hold
about five batches of four, prefetching worked on one batch at a time, and other work empties the caches
between entries. Now it covers the whole entry, sessions too (see [sessions.md](sessions.md)), and the
slot that the next value will take. On amd64 it uses the prefetch instruction, since a load must finish
before later instructions can retire. Both versions ran side by side on four busy cores, three times;
the changes were not measured apart.

| | Before | After |
|---|---|---|
| `BenchmarkColdEntry`, `Apply` per put | 3.4 to 4.2 µs | 2.4 to 3.1 µs |
| The same, `Tidy` per put | 0.5 to 0.7 µs | 0.5 to 0.6 µs |
| Put, uniform, warm caches | 2.0 to 2.3 µs | 1.7 to 1.8 µs |
| Compare and swap | 3.0 to 3.1 µs | 2.3 to 2.9 µs |

The benchmark is still kinder than the real leader, where the old code took 7 µs.

**Compaction is two steps.** `Apply` only moves the compacted revision, which is replicated state.
`Tidy` frees memory, which is not. So watchers and long reads can run in between, and no result
depends on when a replica tidies.

**etcd's oddities are kept.** Sorting without an order sorts only the first limit+1 keys; a keys-only
range omits leases; a put followed by a deletion to the end of the keys passes the duplicate check,
so a key can change twice in a revision. 18,376 random requests from this package's generator got
the same answers from etcd 3.7.4. The deliberate differences:
- A tree of transactions has at most 2,048 operations and comparisons in all.
- A write whose response would pass 256 MiB takes effect, but answers `ErrResultDropped`.
- Ties in a sort of over 1,024 results come in key order.
- `Compact` succeeds at a revision that automatic trimming has already passed.

**Not sliced.** A write is atomic, so deleting or comparing a huge range, or revoking a lease with
very many keys, holds the loop for its whole length. So does reading far back in one very hot key's
chain. Freed pages are reused by other size classes, but not returned to the system.
