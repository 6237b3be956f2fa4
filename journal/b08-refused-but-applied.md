# B8: through a relay, writes that ran were answered "too many requests"

**Found by** independent tests of the relay and of etcd's API. It is **partly open**.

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

That left two kinds of result for which nobody had asked room, and both now follow the same rule: a write runs only once its result has room.

- **One that is not deferred.** Before a write that returns keys goes in an ordinary batch, the door sets aside what it may cost for free: 16 KiB and four times its request. Without that room it waits with the costly ones.
  The 512 KiB that a whole batch may cost beyond that are set aside only by large requests. For small ones that would be [B121](b121-result-window.md) again, so they overfill the room instead, which stops the next.
- **A relay's.** It sets aside the same small amount before it sends a write, and says so (`Request.result_bytes`). A voter does not run one that needs more, and answers `ErrWantsRoom`. The relay then waits for 8 MiB, or room
  for one value, and sends it again under the same identity.

Of 150 transactions that each returned 6 MB to a relay's native client, over 60 MB/s, all ran and 98 gave no result. Now all 150 give theirs.

**Still open.** The room belongs to a copy of the write. If another copy runs it, as after a lost connection, while this one has none, a native client is asked to retry and gets the result only if the cluster has kept it.
In an independent test, native clients on slow links still got "applied, but its result is no longer kept" for results of 400 KB: 15 of 300 and 59 of 600, in two runs of four. `93a7a42` does the same.
That is probably the cause, but it was not proved, and no fix was tried, for lack of time.
An older relay names no room, and an older voter ignores it, so with either a relay's results are as much at risk as before.

**Cost.** While clients leave writes' results unread, a server may hold twice `UnsentBytes` more. That window bounds a relay's rate of
such writes, unless their results are small ([B121](b121-result-window.md)). While room is short, a costly write may cross the log once more, and times out if it gets no turn in seven eighths of its time (7 s at most), since a later turn could run it too late for its answer. The native client then sends it again.
A caller whose room is full of its own unread results gets no further write that returns keys, however small, until it reads. A costly write through a relay crosses the log once more, or twice while room is short.
Each batch on its way may overfill the room by 512 KiB, and a relay's by what `--max-command-cost` is raised. The native request has one more field.

**Test.** `TestAWriteThatRanIsAskedForAgain` and `TestWritesWithLargeResultsWaitBeforeTheyRun` (relay), `TestAWritesResultIsNotDroppedBehindOtherAnswers` (native),
`TestAnUnnamedWriteThatRanGetsNoCodeThatIsRepeated` (etcdapi); `replica.TestAWriteDoesNotRunUntilItsResultHasRoom`, `TestAWriteGetsNoTurnJustBeforeItTimesOut` and `native.TestWritesWaitForRoomForTheirResults`.
`replica.TestAWriteThatIsNotCostlyWaitsForRoomToo` and `relay.TestAWriteDoesNotRunUntilItsRelayHasRoomForItsResult` fail without the last two rules.
`native.TestABurstOfWritesLosesNoLargeResult` had a backend that asked for no room. It now asks, as both real ones do for the copy that runs a write, which made the test weaker.
Its earlier form is `native.TestABurstOfWritesThatReservedNoRoomLosesNoLargeResult`, which is expected to fail. It shows that the server drops a result that has no room, not how a write comes to run without any.
The puts with which `TestAWriteDoesNotRunUntilItsResultHasRoom` begins ran with no room at all, and now have some.
