# B8: through a relay, writes that ran were answered "too many requests"

**Found by** independent tests of the relay and of etcd's API.

**How it showed.** With no fault, beside a large read or a large event, writes with a response over 4 KB got
`etcdserver: too many requests`, and all had been applied. Node's client repeats that code, and wrote twice.

**Cause.** The native server replaced an answer for which its connection had no room by that error, marked as an
unknown outcome. The relay passed it on, and etcd's API has no place for the mark.

**Fix.** The replacement is now `api.ErrNoRoom`. A relay that gets it sends the call again under the same identity, as it
does whenever a write that may have run is refused, until the client's timeout (30 s without one). It never words
the end of such a write as a refusal. Of the same kind:

- A replaced answer could be the only copy of a result over 2 MiB. Writes' results now have room of their own, as large as the
  limit on unsent bytes, which reads and events cannot take.
- A burst of 300 such writes through a relay could fill that room too. A relay now has 32 a voter in flight of the writes that may
  return keys, and the rest wait before they run.
- `ErrResultDropped` has the code `Aborted`, which Node's client also repeats. Over gRPC and JSON, a write without a
  `steadyhand-request-id` now gets the same text with the code `DataLoss`.

A native client's own burst could still fill that room: of 50 transactions that each returned 6 MB, over a link of 60 MB/s at 1 GiB, 37 ran and lost their results. But a write with a large result is costly, and so is
[deferred](../docs/cost.md#many-commands) before it does anything. The door now gives it its turn only once its server has set room aside (`service.ResultRoom`): for the most that a command may cost, or failing that for one value,
in which case it is allowed no greater cost. Clients share that room. All 50 now get their results, at 512 MiB too.

**Still open:** a result that nobody asked room for is dropped if that room is full, and its caller is told that the write ran. That is so at a relay, whose voters set room aside only on their own links, once its clients leave
256 MiB of results unread. And it is so of a write that is not deferred, whose result is at most 528 KiB and four times its request. A relay could set aside 8 MiB before it sends each write, but that is [B121](b121-result-window.md) again.
`native.TestABurstOfWritesLosesNoLargeResult`, whose backend asks for no room, is expected to fail.

**Cost.** While clients leave writes' results unread, a server may hold twice `UnsentBytes` more. That window bounds a relay's rate of
such writes, unless their results are small ([B121](b121-result-window.md)). While room is short, a costly write may cross the log once more, and times out if it gets no turn in seven eighths of its time (7 s at most), since a later turn could run it too late for its answer. The native client then sends it again.

**Test.** `TestAWriteThatRanIsAskedForAgain` and `TestWritesWithLargeResultsWaitBeforeTheyRun` (relay), `TestAWritesResultIsNotDroppedBehindOtherAnswers` (native),
`TestAnUnnamedWriteThatRanGetsNoCodeThatIsRepeated` (etcdapi); `replica.TestAWriteDoesNotRunUntilItsResultHasRoom`, `TestAWriteGetsNoTurnJustBeforeItTimesOut` and `native.TestWritesWaitForRoomForTheirResults`.
