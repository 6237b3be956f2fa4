# A page at a past revision

**Problem.** Every page of a list but the first names a past revision, and etcd's API wants the count of the whole remaining range with it. The index counts only the present,
so each page visited all the remaining keys. A list of a million keys was quadratic, and under load ended as compacted by key 18,000.

**Options.** Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A log of counts in each leaf and branch of the index | Every write pays, and a split must divide a log. |
| Remember each list's last count, and subtract the page | A page that lands at another replica, as a hedge does, pays for the whole range. So does each new revision. |
| Sorted blocks of record numbers, with no copy of the keys | Each comparison is three cache misses. |
| **Sorted blocks of the created and deleted keys, made when first needed** | Chosen. Writes pay nothing, there is no state for a list, and all revisions and ranges share the blocks. |

The count is the index's at one moment, less the range's gain since the revision (`mvcc.Turnover`). A small range at a very old revision is quicker to visit,
and its size is not known in advance, since deleted keys are not counted. So the old visit keeps an eighth of each slice, and whichever ends first answers.

**Its own gain.** `BenchmarkPastPage`: pages of 500 from a million keys, half of the changes Zipf 1.1, on a very busy machine, three alternating runs.

| Changes since | A page before, ms | A page now | The first page at a replica, now |
|--:|--:|--:|--:|
| 1,000 | 30 to 37 | 0.10 | 0.4 to 0.7 |
| 100,000 | 53 to 59 | 0.13 to 0.16 | 13 to 17 |
| 3,000,000 | 511 to 665 | 1.3 to 1.9 | 443 to 587, in slices |

The old code got through only the first pages, which are its dearest. Its mean over a whole list would be about half.

**A wrong guess.** The two ways first shared each slice equally, and the searches were expected to stay in the cache. With 3 million changes and pages from random places a page took 9 ms,
of which three fifths were cold searches of 733 blocks, and the rest visits. Hence the eighth. Larger blocks would cut the searches, but are sorted in one step.

**With [retention](retention.md).** The referee's `caches`: a million keys, four mirrors, a list every 20 s, a starved leader and then a lossy one. Three alternating runs on a 32-core machine, which was not always quiet.
`861b0a1` ran only the first 20 s, and each of its lists ended as compacted, at keys 17,529, 5,506 and 16,028. No answer was wrong in any run. Times are in ms.

| Client | Core-seconds stolen by the host | Failed | p99 | Mirrors' p99 | Longest list |
|---|--:|--:|--:|--:|--:|
| Ours, 60,000 a second | 686 | 0 | 861 | 5,201 | 29,704 |
| | 1 | 0 | 7.3 | 8.2 | 6,756 |
| | 4 | 0 | 7.5 | 8.6 | 6,741 |
| etcd's, 30,000 a second | 1,311 | 42 | 1,091 | 9,598 | 65,644 |
| | 81 | 3 | 9.4 | 9,424 | 10,300 |
| | 3 | 0 | 7.5 | 7,684 | 8,444 |

**Left open.**

- A page takes 3.4 ms, and a list of 5 s needs 2.5. The next things to try are a larger first slice, and prefetching a page's records. Skipping the round for a read that names its revision would save more, but its header could then be older than an acknowledged write.
- A page walks every version that its own keys have had since. For a very busy key, reading the history forwards to its first change would be shorter.
- Mirrors with etcd's client were seconds late. The likely cause, not traced, is that a client that makes no calls is never moved off a slow replica.
- Both quiet runs with our client had one second with a p99 near 200 ms, 3 s after the loss had ended. It was not traced.
