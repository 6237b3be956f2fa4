# `caches`, traced

[On a busy host](musts-measured.md) the referee's `caches` passed one run of three, and none with etcd's client. A copy of the referee that recorded each attempt of every slow call, and a build that logged the lobby, led to four bugs:
[B860](bugs/b860-calls-stuck-in-back-off.md), [B861](bugs/b861-places-lapse-in-the-queue.md), [B862](bugs/b862-forwarding-flaps.md) and [B863](bugs/b863-calls-on-muted-connections.md).

## Runs at full size

Times are in ms. *Wait* is as in [musts-measured](musts-measured.md), on a 32-core machine that ran nothing else. *Shared* is one with a load of 55 to 120, where the healthy median was 63 to 249.
No answer was wrong. `fda72664` has the first three fixes, and `67efeb9b` all four. Later runs are in [final-runs](final-runs.md).

| Client | Commit | Wait | Failed | p99 | Mirrors' p99 | Scan |
|---|---|--:|--:|--:|--:|--:|
| Steadyhand's | `69d81463` | under 20 | 0 | 7.4 | 8.3 | 5,505 |
| | `fda72664` | 266 | 0 | 26.0 | 33 | 12,657 |
| | | 121 | 0 | 14.4 | 17 | 6,670 |
| | | 85 | 0 | 9.9 | 11 | 6,950 |
| | `67efeb9b` | shared | 0 | 610 | 1,997 | 51,526 |
| etcd's, 30,000 a second | `69d81463` | under 20 | 0 | 7.8 | 1,144 | 8,770 |
| | | shared | 0 | 312 | 9,855 | 49,101 |
| | `fda72664` | 2 | 1 | | 1,338 | 8,877 |
| | with the patch below | 11 | 0 | | 8.7 | 9,187 |
| | `77904efc` | shared | 45 | 1,673 | 15,469 | 69,532 |
| | `67efeb9b` | shared | 0 | 622 | 4,553 | 38,068 |

With 100,000 keys and six starved leaders in a row, `67efeb9b` failed no call of etcd's client, and its slowest took 1.5 s. The shared machine was then fairly calm.

The 45 failures were due around the start of the CPU fault, when the median was already 500. A shorter run at `fb4bb500`, as overloaded, failed 35 calls and a scan there. About 50 of its clients had not been found to have other endpoints, which is [B230](bugs/b230-starved-replica-fails-calls.md).
B862's fix was suspected, but failures followed the machine: 239 and 0 without it, and 324 and 0 with it, in alternating runs.

## Why a scan takes so long

The 10 to 15 s were the host's. A scan is 2,000 calls in a row, so it gains 2 s from each millisecond that a call is kept waiting. On a calm host a page takes 2.75 ms, or 4.4 with etcd's client.
From one replica with no other load, the quickest tenth took under 1.1 and 1.3 ms. That replica spent 27% of its time in the store and 27% in writing to the socket, and no function was worth much alone.
So the rest is taken to be the round, and the wait for a turn in each loop.

**Tried: a page's round does not wait for the next batch** ([the patch](data/hurried-page-rounds.patch)). The guess was 0.4 ms a page, which would have met the aim of 5,000.
Alternating with the three runs of `fda72664`, scans took 8,012, 7,503 and 6,811. That shows no gain, and nor does the calm pair with etcd's client, so it was dropped. **The aim of 5,000 is still missed.**

## Kubernetes, at `e8ba791c`

| Arguments | Result |
|---|---|
| none | 10 passed, none failed. Under the frozen leader 201 of 2,709 writes failed and the controller manager exited, which that check allows. |
| `spare` | Passed. One of 3,132 writes failed, with a reset connection. |
| `-compaction 5m churn` | Passed: 600 MB in 30 s, and no watch cache was rebuilt. |

## Left open

A mirror on etcd's client that is at a slow replica is over a second late, and far more on an overloaded machine. By reading, its queued events must first cross that replica's connection, a window at a time.
