# B220: a burst of writes that return middling values crawls, and times out (open)

**Found by** an independent test of the fixes for [B8](b08-refused-but-applied.md) and [B125](b125-unused-promises.md), which caused it.

**How it showed.** This module's client, reading promptly, sent 1,200 deletes of 50 KB `WithPrevKV` at once, to three healthy replicas at 1 GiB. With 50 ms between them, 727 timed out after 5 s with an unknown outcome.
At 93a7a42 all took 1.0 s. At 4 ms, 2,000 took 3.7 s in place of 0.9 s. Through a relay, 72 of 400 deletes of 600 KB timed out. Values of 10 KB are not affected, nor is etcd's client at a replica. No answer was wrong.

**Cause.** A batch shares 512 KiB of cost, so in a burst most such writes are deferred. Nothing says how large a deferred write's result is, so `reserveResult` asks first for the most, 8 MiB, and holds that for a round of consensus.
A native connection has room for only a few of those. A relay's `reserveResult` does the same.

**Fix.** None yet, and none was tried, for lack of time. Undoing the reservation would lose the results of writes that ran (B8), which is worse. Asking for less first, and for more once that proves too little, may mend it,
but costs larger results further rounds.

**Cost.** None.

**Test.** `replica.TestABurstOfMiddlingResultsTakesLittleRoomForEach` is expected to fail. It shows the room that each write holds, and not the timeouts.
