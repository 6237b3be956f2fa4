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

`go test -bench . ./internal/core/store`: 2M keys of 1 KB written in random order, a full history, 3,000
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
range omitted leases, until that proved to be a regression of etcd's that hides Vitess's locks (B301); a put followed by a deletion to the end of the keys passes the duplicate check,
so a key can change twice in a revision. 18,376 random requests from this package's generator got
the same answers from etcd 3.7.4. The deliberate differences:
- A tree of transactions has at most 2,048 operations and comparisons in all.
- A write whose response would pass 256 MiB takes effect, but answers `ErrResultDropped`. [The limit on cost](command-cost.md) now refuses it long before that.
- Ties in a sort of over 1,024 results come in key order.
- `Compact` succeeds at a revision that automatic trimming has already passed.

**Not sliced.** A write is atomic, so deleting or comparing a huge range, or revoking a lease with
very many keys, holds the loop for its whole length. So does reading far back in one very hot key's
chain. Freed pages are reused by other size classes, but not returned to the system.

## Against Pebble

**Problem.** The store above is our own code. An existing engine would be less to keep, and would not need all
the data in memory. So two layouts were built on Pebble 2.1.7 (commit `a798801`, in `layouts/`, removed by the next):

- *Inline:* a key holds its value, and a history entry holds the version that it replaced. History is trimmed by range
  deletions, and Pebble's value separation is on.
- *By revision,* as etcd does: a key holds only its revisions, and values are filed under theirs. Each is written once, and
  deleted singly when it leaves the history.

Both had Pebble's own log and compression off, Bloom filters, a 2 GB cache, 64 MB memtables, three compaction threads, and
their files in memory. They do puts, reads and trimming only: no sessions, leases, hash, transactions or export,
whereas our store ran whole. They were not wired into a replica, and were not tuned beyond this.

**Method.** 2M keys of 1 KB, a 256 MiB history, then 1.2M Zipf-skewed writes offered at 60,000 a second, in entries of 24.
Between them go 5,000 gets and 500 lists of 20 keys a second. Every answer was checked against a model, and none was wrong. The three
took turns, three times. The machine was busy, so the times are the applying thread's *CPU time*; each cell spans the three runs.

| | Ours | Pebble, inline | Pebble, by revision |
|---|--:|--:|--:|
| A write, on the loop, µs | 2.4 to 3.0 | 23 to 26 | 13 to 17 |
| A write, on other threads, µs | 0.7 to 1.5 | 27 to 34 | 45 to 47 |
| An entry: p50, µs | 50 to 52 | 514 to 556 | 292 to 364 |
| p99 | 142 to 327 | 1,109 to 1,814 | 691 to 1,213 |
| slowest | 517 to 7,494 | 30,166 to 61,323 | 7,653 to 10,323 |
| A get: p50 / p99, µs | 3 / 14 to 45 | 8 to 9 / 140 to 194 | 11 to 15 / 198 to 289 |
| A list: p50, µs | 36 to 38 | 197 to 213 | 352 to 426 |
| p99 | 106 to 160 | 1,966 to 2,452 | 3,691 to 4,388 |
| Bytes written to files, for each byte of value | none, but [see checkpoints](checkpoint-chain.md) | 2.8 to 3.4 | 7.4 to 7.8 |
| The process's peak memory, MiB | 2,992 to 3,119 | 1,479 to 1,491 | 734 to 736 |
| Files, MiB | the checkpoints | 2,573 to 2,602 | 2,634 to 2,745 |
| Writes a second achieved, by the clock | 59,997; 30,733; 59,792 | 33,181; 19,649; 14,468 | 38,674; 8,175; 39,067 |

The last row mostly shows when other work took the cores. Our slowest entry was in the first run, before the harness
faulted memory in ahead as a node does.

**Choice: ours.** At 60,000 writes a second either Pebble layout needs most of the loop's core or more than all of it, and two or
three more cores to compact. One list of 20 keys can take several times the loop's 1 ms allowance. Pebble wins on memory, and would
restart without loading everything; that was not timed. It would be the choice for a state that cannot fit in memory.

**A wrong guess.** I expected filing by revision to write the least, since each value is appended once. It wrote the most:
trimming scatters deletions over all the old files, and compaction rewrites them.
