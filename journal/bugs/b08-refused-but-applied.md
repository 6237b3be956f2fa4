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
[deferred](../../docs/capacity.md#many-commands) before it does anything. The door now gives it its turn only once its server has set room aside (`service.ResultRoom`): for the most that a command may cost, or failing that for one value,
in which case it is allowed no greater cost. Clients share that room. All 50 now get their results, at 512 MiB too.

That left two kinds of result for which nobody had asked room, and both now follow the same rule: a write runs only once its result has room.

- **One that is not deferred.** Before a write that returns keys goes in an ordinary batch, the door sets aside what it may cost for free: 16 KiB and four times its request. Without that room it waits with the costly ones.
  The 512 KiB that a whole batch may cost beyond that are set aside only by large requests. For small ones that would be [B121](b121-result-window.md) again, so they overfill the room instead, which stops the next.
- **A relay's.** It sets aside the same small amount before it sends a write, and says so (`Request.result_bytes`). A voter does not run one that needs more, and answers `ErrWantsRoom`. The relay then waits for 8 MiB, or room
  for one value, and sends it again under the same identity.

Of 150 transactions that each returned 6 MB to a relay's native client, over 60 MB/s, all ran and 98 gave no result. Now all 150 give theirs.

Native clients on slow links still got "applied, but its result is no longer kept" for results of 400 KB: 15 of 300 and 59 of 600, in two runs of four. That had two causes, both seen on real processes.

- **The client closed the connection that held them.** A replica whose answers queue looks slow, and is replaced. The client spared its connection only for an answer of over 2 MiB, but of a burst the cluster keeps only the last 64 MiB.
  In one run it closed a connection with 120 calls unanswered, and 21 results were lost. Such a connection is now [set aside](b123-put-after-timeout.md), and read for as long as a write that may return keys waits for it.
  The loss is rare, so runs prove little: 3 of about 70 such bursts lost 21 to 66 results before, and none of 60 after.
- **A copy whose client had left always had room.** So after a lost connection its replica ran the rest of the burst at full speed, for nobody, while the client's new copies waited for room elsewhere. Such a copy now ends when its turn comes, at a
  replica and at a relay (`ResultRoom.Abandoned`). So a costly write is run only for a copy that has both room and a client, and the client waits for that copy whatever the others are told.
  With every connection cut 2 s into 600 deletes of 400 KB, at 20 MB/s, 262 and 356 results were lost before, and 0 and 116 after. Of 60 results of 6 MB, 22 and 25 before, and 7 and 8 after.

In the first of those runs, 163 callers were not even told so within a minute: a retry that found no result earned no further retry, so they went at one a second. It now earns as a success does.

**What remains** is the limit on kept results. Those that are on a connection when it breaks, or falls silent for 5 s, are lost unless the cluster has kept them.
An older relay names no room, and an older voter ignores it, so with either a relay's results are as much at risk as before.

**Cost.** While clients leave writes' results unread, a server may hold twice `UnsentBytes` more. That window bounds a relay's rate of
such writes, unless their results are small ([B121](b121-result-window.md)). While room is short, a costly write may cross the log once more, and times out if it gets no turn in seven eighths of its time (7 s at most), since a later turn could run it too late for its answer. The native client then sends it again.
A caller whose room is full of its own unread results gets no further write that returns keys, however small, until it reads. A costly write through a relay crosses the log once more, or twice while room is short.
Each batch on its way may overfill the room by 512 KiB, and a relay's by what `--max-command-cost` is raised. The native request has one more field.
A connection that has been replaced may go on bringing answers that also come by another. A costly write whose client has hung up or cancelled before its turn no longer runs.

**Test.** `TestAWriteThatRanIsAskedForAgain` and `TestWritesWithLargeResultsWaitBeforeTheyRun` (relay), `TestAWritesResultIsNotDroppedBehindOtherAnswers` (native),
`TestAnUnnamedWriteThatRanGetsNoCodeThatIsRepeated` (etcdapi); `replica.TestAWriteDoesNotRunUntilItsResultHasRoom`, `TestAWriteGetsNoTurnJustBeforeItTimesOut` and `native.TestWritesWaitForRoomForTheirResults`.
`replica.TestAWriteThatIsNotCostlyWaitsForRoomToo` and `relay.TestAWriteDoesNotRunUntilItsRelayHasRoomForItsResult` fail without the last two rules.
`native.TestABurstOfWritesLosesNoLargeResult` had a backend that asked for no room. It now asks, as both real ones do for the copy that runs a write, which made the test weaker.
Its earlier form, in which nothing asks for room, was removed. It required a server to hold every result of a connection that does not read, which has no bound, and which `TestAWritesResultIsNotDroppedBehindOtherAnswers` forbids.
`steadyhand.TestEveryWriteOfABurstRunsOnceAndGetsItsLargeResult` takes its place, with a real replica and this module's client: each of 40 writes runs once and gets its 2.25 MB, or, if its connection is broken, is at least told that it ran. With no room set aside, 21 lost their results.
The real causes are shown by `client.TestResultsAreReadFromAConnectionThatIsReplaced`, `TestRetriesThatFindNoResultDoNotTrickle`, `replica.TestAnAbandonedCopyOfAWriteGetsNoTurn` and `relay.TestAWriteWhoseClientHasLeftGetsNoMoreRoom`,
which fail without the fix. `native.TestAWriteIsAbandonedWithItsConnection` and `etcdapi.TestAWriteIsAbandonedWithItsCall` cover the servers' part.
The puts with which `TestAWriteDoesNotRunUntilItsResultHasRoom` begins ran with no room at all, and now have some.

**Cancelled writes.** Only one from etcd's client at a replica is sure not to run once its caller has gone. From this module's client, or through a relay, it may still run, as any write of unknown outcome may.
