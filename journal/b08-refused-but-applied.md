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

If that room fills all the same, as under a native client's own burst, a result that the cluster has not kept is still lost, and the caller is told that the write ran. That is still open: `native.TestABurstOfWritesLosesNoLargeResult` is expected to fail.

**Cost.** While clients leave writes' results unread, a server may hold twice `UnsentBytes` more. That window bounds a relay's rate of
such writes, unless their results are small ([B121](b121-result-window.md)).

**Test.** `TestAWriteThatRanIsAskedForAgain` and `TestWritesWithLargeResultsWaitBeforeTheyRun` (relay), `TestAWritesResultIsNotDroppedBehindOtherAnswers` (native),
`TestAnUnnamedWriteThatRanGetsNoCodeThatIsRepeated` (etcdapi).
