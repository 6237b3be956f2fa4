# The frontend and the leader's batches

## The problem

Offered 180,000 writes a second, `e153f93` answered 94,000 to 138,000, and `9e4ca84` answered 133,000 to 178,000.

## What lost the throughput

Three replicas on loopback, folders in memory, 300 clients of the native protocol, 60,000 puts of 1 KB offered each second, Zipf keys.
The generator checked no answers. Each profile lasted 4 s, and the versions alternated. The machine had 32 cores and a load average of 70 to 140,
so rates mean little, and one sample is 0.04 to 0.1 µs. "Before" is the tree just after renewals became sets.

| µs of the leader's loop, for each write | `9e4ca84` | Before |
|---|---|---|
| Answered each second, in thousands | 49, 60, 57 | 36, 54, 60 |
| Sessions, with the B-tree of spilled results | 0.90, 0.57, 0.39 | 2.18, 1.57, 1.15 |
| The frontend's calls, and its sweeps | 0.35, 0.49, 0.48 | 1.80, 1.38, 0.53 |
| Ledgers, turns, census and backlog | none | 0.91, 0.68, 0.45 |
| The leader's maps of duplicates | none | 0.15, 0.48, 0.62 |
| Handing an answer to its connection | 0.00, 0.12, 0.26 | 0.38, 0.38, 0.45 |
| The rest of the store | 1.76, 1.35, 1.43 | 1.43, 1.71, 2.01 |
| Proposing | 0.90, 0.57, 1.00 | 0.90, 0.76, 1.03 |
| **The whole loop** | **4.9, 5.0, 5.8** | **8.9, 8.2, 8.5** |
| A follower's loop | 4.6, 3.9, 4.6 | 7.3, 6.7, 6.4 |

No one part did it. Fairness and the duplicate filter added several maps for each command, and sessions cost over twice as much.
The costs of sessions, calls and turns also grow with the backlog, because their structures leave the processor's cache and are swept whole.
That is how overload lowered throughput. Commits were not bisected.

## The changes

The same load, before and after all of them together, with the sessions' ring in both. The machine was busier still, and every run was overloaded.
Each change has its own functions in the profile, which is how the rows are told apart.

| µs for each write | Before | After |
|---|---|---|
| Ledgers, turns, census and backlog, at the leader | 1.42, 0.85, 1.29 | 0.57, 0.50, 0.37 |
| The same, at a follower | 0.86, 0.70, 0.86 | 0.40, 0.40, 1.01 |
| Duplicates | 0.19, 0.39, 0.60 | 0.17, 0.30, 0.12 |
| Proposing | 0.56, 0.54, 0.77 | 0.62, 0.30, 0.74 |
| Decoding, at the leader | 0.47, 0.15, 0.43 | 0.22, 0.30, 0.25 |
| The frontend's calls and sweeps, at the leader | 1.69, 2.09, 1.63 | 1.40, 2.10, 2.21 |
| **The leader's loop** | **7.6, 6.9, 7.3** | **5.7, 6.8, 6.5** |
| A follower's loop | 5.6, 5.6, 6.1 | 4.9, 5.3, 6.3 |
| Allocations in the leader's process | 6.4, 6.4, 6.6 | 3.7, 4.8, 4.8 |

**A row for each holder.** Most clients hold nothing between two calls, so every ledger and queue added and deleted its client, and often its party, for each call.
Rows now outlast their calls, up to `maxIdle` of them, and a claim points at its row. Taking is one or two look-ups, and giving back is none.
A handle kept by each connection would save those too. It was not built: a connection's party changes with each call's credential, and every server would have to open and close handles.

**The backlog gives up to 64 calls for one use of its lock.** Taking all of them would undo the turns. Its gain by itself is below what these profiles show.

**Duplicates are found in a cache of fixed size.** One mark for each session, its highest sequence, is wrong. Writes arrive out of order through several replicas,
and a deferred write must be logged again while its session stays busy. So each write needs its own index. Three designs were timed
([data/duplicate-filters.patch](data/duplicate-filters.patch)), in ns for each write:

| Sessions | Two generations of maps | Sorted marks for each session | Four-way cache |
|---|---|---|---|
| 300 | 333, 91, 155 | 50, 134, 144 | 118, 139, 135 |
| 3,000 | 321, 272, 256 | 197, 271, 191 | 110, 124, 127 |
| 100,000 | 227, 226, 204 | 793, 773, 1,712 | 114, 112, 94 |

Marks were the plan, and lost: with many sessions they allocate for each write. The cache needs no ageing and no sweep, and takes 2 MiB by default.
It may forget a write, which is then logged twice and still runs once.

**A batch is encoded once.** The leader keeps the bytes in which a batch came, and joins them into an entry. It measured each batch three times, and encoded it again.
The hope was 1.5 µs, and **the profiles show no gain beyond their noise**. The cost is in touching the bytes and in Raft's clone of the entry, and both remain.
Sending opaque bytes was rejected for now: the sender's loop would have to encode, and the leader's to parse, and the links' goroutines do both at present.

**Commands are decoded into arrays.** Counting them first, for one exact array, cut 87 allocations to 15 for 64 commands and saved no time (8.8 µs against 8.7).
Guessing their number from the first one's size needs no second pass, and takes 7.3 µs.

**The queue of writes is swept only when one can have timed out**, or once a second, where it was twenty times. Its gain is not visible in its row above,
which is mostly cache misses in the map of calls.

## The part

`core/frontend` has the calls, admission, batches, costly calls and rounds of reads. It sees a `View` by value, and acts through six effects.
Returning a list of things to do was rejected: a leader that takes its own batch can change the frontend's state before the next batch is made.
The digests of 30 seeds of each kind were the same before and after. `Replica` went from 404 methods to 367, and `Frontend` has 71.

## Next

1. The map of calls by identity is half of what the frontend now costs. Every logged command looks in it, and a replica's own commands look again for their answers.
   Those could be answered by their place in the batch, and others looked up by session.
2. A `call` is allocated for each command. It could be part of the server's own record of the call.
3. Raft's clone of each entry is about half of proposing.
