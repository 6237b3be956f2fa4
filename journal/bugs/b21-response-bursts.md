# B21: in a burst, writes ran and then failed for want of room for their responses

**Found by** an independent test of suspected weak points.

**How it showed.** 600 workers each put a key and read a 1 MB value, in one transaction, on a healthy cluster. Hundreds ended with `Unavailable` after they had run, and Node's
client applied up to 391 of 1,800 twice. With a small budget, half of a burst of 1 MB puts were refused.

**Cause.** The transport failed a call whenever its caller's share of the limit on messages was full, whatever the call had done by then.

**Fix.** A call now waits, in `transport.Room`, at a point where it has done nothing and holds little ([capacity.md](../../docs/capacity.md#room-for-responses)).
A large request gets no credit until there is room for all of it. A read drops its response and runs again. A write that returns keys first has room set aside for the
largest value. If its response is larger still and there is no room, it ends with `DataLoss`, which no library repeats. JSON had the same flaw, with 503, and follows the same rules.
The same line mends [B70](b70-fan-out.md), [B30](b30-unread-range-streams.md) and half of [B31](b31-json-memory.md).

**Cost.** A request of over 16 KiB takes one more round trip. One party has about 120 writes that return keys under way on a replica at 5 GiB, and about
25 at 1 GiB or less; the rest wait. Under pressure a read may run twice. Up to 1 GiB a promise counts for less than it covers, and at 512 MiB for half.
As first made, this fix also held back Kubernetes' transactions and large requests: see [B125](b125-unused-promises.md), which says what remains.

**Test.** `etcdapi.TestABurstOfLargeMessagesIsWaitedOut`, `TestAWriteWhoseResponseCannotBeHeldIsNotRepeated` and `gateway.TestLargeResponsesWaitForRoomBeforeTheyAreEncoded` fail without the fix.
`TestWritesThatWaitForRoomShareALimit` sent its writes one at a time, and relied on those beyond the limit being refused. It now sends them at once, keeps its bounds, and also counts the writes.
