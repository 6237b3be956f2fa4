# B1280 and B1281: a move ended a watch amid fragments, or beside a compaction

**Found by** a reading of what [B270](b270-copy-ends-watches.md) and [B530](b530-unrequested-notice.md) had left.

## B1280: amid fragments

**How it showed.** A replica began to forward while a client had only some fragments of a revision. Its stream ended with `Unavailable`, which only the Go clients mend by themselves.

**Cause.** The next source begins at the start of a revision, and the client would have had some events twice.

**Fix** (`forward/fragments.go`). The stream counts the events that it has shown, and leaves out as many from the next source. Clients put fragments together by stream, so its other watches and requests wait until the rest has come.

**Cost.** The first fragments cross from the peer for nothing.

**Test.** `forward.TestAStreamThatMovesAmidFragmentsLooksUnbroken` fails without the fix. A stream still ends if the peer that it has moved to is lost amid fragments, as does one at a relay.

## B1281: beside a compaction

**How it showed.** A slow replica sent a quiet watch of etcd's Go client away, and a client compacted before it had resumed. It ended as compacted.

**Cause and fix.** They are [B67](b67-blip-ends-watches.md#every-watch-that-may-have-moved)'s. No notice can help, since the compaction may pass any revision that it names.

**Test.** "beside a slow member", in `node.TestWhichWatchesCountAsMoved`.

## What an independent test of the fixes found

B1280's hid any response that came amid fragments and had no new event. The answer to a creation does come there, if the fragmented watch is being canceled, and etcd's client then hung in six runs of six.
Only a fragment is now hidden (`forward.TestACreationIsAnsweredThoughAnotherWatchIsCanceledAmidFragments`).
The same case then passed six runs of six.
