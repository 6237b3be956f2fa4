# B220: a burst of writes that return middling values crawled, and timed out

**Found by** an independent test of the fixes for [B8](b08-refused-but-applied.md) and [B125](b125-unused-promises.md), which caused it.

**How it showed.** This module's client, reading promptly, sent 1,200 deletes of 50 KB `WithPrevKV` at once, to three healthy replicas at 1 GiB. With 50 ms between them, 727 timed out after 5 s with an unknown outcome.
At 93a7a42 all took 1.0 s. At 4 ms, 2,000 took 3.7 s in place of 0.9 s. Through a relay, 72 of 400 deletes of 600 KB timed out. Values of 10 KB are not affected, nor is etcd's client at a replica. No answer was wrong.

**Cause.** A batch shares 512 KiB of cost, so in a burst most such writes are deferred. Nothing said how large a deferred write's result was, so `reserveResult` asked first for the most, 8 MiB, and held that for a round of consensus.
A native connection has room for only a few of those. A relay's `reserveResult` did the same.

**Fix.** The store has counted part of a command's cost by the time that it defers it, and now says how much (`Result.Needed`). For one key that is all of it. The write asks for a quarter more than that, or for eight times
the room that it had if that is more (`store.NextRoom`), so the third turn holds any result. That one rule replaces the choice among three sizes at the door and at the relay. A voter tells a relay the amount (`Answer.result_bytes`), and gives the next copy its turn without trying an ordinary batch first.

With 50 ms between three replicas at 1 GiB, and 5 s for each call, in two runs on a busy machine:

| Deletes `WithPrevKV` | Timed out before | After |
|---|---|---|
| 1,200 of 50 KB | 129 and 305 | none, in 1.6 s |
| 600 of eight keys of 20 KB | 232 and 239 | none, in 2.1 to 3.1 s (1.3 to 1.9 s at `93a7a42`) |
| 400 of 600 KB, through a relay | 122 and 73 | none, in 2.0 s (the same at `93a7a42`) |

Fifty results of 6 MB over 60 MB/s still all arrive, directly and through a relay, with either Go client, and with a relay or replicas of `bf228cc`.

**Cost.** A write whose large result is of many keys, or that is costly for another reason and may return keys, crosses the log up to twice more. The native answer has one more field. An older relay ignores it, and with an older voter a relay asks for the most, so both crawl as before.

**Test.** `replica.TestABurstOfMiddlingResultsTakesLittleRoomForEach` fails without the fix. It shows the room that each write holds, and not the timeouts. `relay.TestARelaySetsAsideWhatAVoterAsksFor` has the relay's part.
