# Quicker lists, and mirrors that leave a slow replica

Figures are from the referee's `caches`, shortened, in three alternating runs on a quiet 32-core machine. Before is `8f1d38b1`. After is `50d14c05`, which also has two changes that make the client cheaper. No answer was wrong.

## A list of a million keys

A page of 500 keys took 3.4 to 4 ms. A profile gave 1.4 ms to its own work, in no one place: the store 0.34, writing 0.26, reading 0.35, decoding 0.36 and checking 0.12. Most of the rest is taken to be its round, which came first.

| Option | Outcome |
|---|---|
| No round for a read that names its revision | Not built. Its header, the caller's rights and a compaction could all be stale. |
| Run the read during the round, in the replica | Not built. It hides only the store's quarter. |
| Decode without copying | Not built. One key that a caller keeps would hold its whole page in memory. |
| Read the next page ahead | Not built. It needs a cache, and a guess at the next key. |
| **A serializable read of the page, and at once a linearizable read of one key** | Chosen: `client/pages.go`. It has no state, and hides the whole transfer. |

At 60,000 commands a second the list took 8,048, 7,779 and 8,146 ms before, and **5,516, 5,661 and 6,002** after. The aim of 5,000 is missed. etcd's client gains nothing.

## Mirrors on etcd's client

A client that makes no calls was never tried, and so never sent away. And a stream that was sent away left only behind a progress notice, which one that lags never gets. So there are two changes.

- A slow replica ends a stream whose events pile up (`etcdapi/pileup.go`). A first form did so once, and two mirrors in seven came straight back, probably because gRPC begins its rotation at random. Now it does so twice.
- A stream that is leaving is told each watch's own place, and need not catch up. The first form, in the hub alone, still gave 5.4 s: by then the stream had been forwarded, or the starved state loop had not come to the request. So `forward` does it too.

The mirrors' p99 was 8,333, 8,946 and 30 ms before, and 779, 3,126 and 3,930 after. It depends on how many of the four happen to be at the slow replica.
What is left is the 1.2 s until a replica counts as slow, or its goodbyes to other clients; a second's wait for the notice; and the events already queued, which cross the bad link first.
Dropping those would be quicker, but a quiet watch whose last event was among them could resume from a compacted revision.

## What a page costs

These are the details behind [the manual](../docs/history.md#listing-and-then-watching).

- **Steadyhand's client fetches a later page while the quorum is asked**, if its limit is 128 keys or more. It sends two reads at once: a serializable one for the keys, and a linearizable one
  for the header, the caller's rights and compaction. So the page is still linearizable, and counts twice in the metrics.
- **A page costs in proportion to itself**: the keys in its span, the deleted ones that are still remembered included, and the versions that those have had since.
  Its `count` is exact, and comes from the index, less what has been created and deleted since. Each replica reads those changes once, for all lists,
  and after that a page pays two binary searches for every 4,096 of them.
- A long read goes in slices between other work, and a client has two at a time.

Watchers of one range at one replica share each encoded event, if they are of one [party](../docs/capacity.md#shares). Nothing is queued for one that reads slowly:
