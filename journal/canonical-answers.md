# Answers that every client reads alike, from a state that is fit to give them

**Responses are canonical protobuf, and a replica gives none from a disk that has not caught up.** Replacing a header costs about
200 ns and one allocation a response, which did not show in a whole call. [docs/etcd.md](../docs/etcd.md#where-etcd-promises-less)
lists what may still be stale.

## The header

The store encodes a header with only the revision, and the gRPC server appended a second one with the rest. Protobuf says that the two
are merged. protobuf.js keeps the last, so Node's `etcd3` saw revision 0, found nobody ahead of any campaigner, and elected all three.
The differential test compared decoded messages, with a decoder that merges.

| Option | |
|---|---|
| The store writes the whole header | Results are kept for retries and must be the same on every replica, so they cannot name a member. Not built. |
| Decode and encode again | Copies every value. Not built. |
| Replace the first field, and send the rest as it is | Chosen. |

The new header could live in the call's own allocation, but an unsent response would then keep the request alive, outside any limit.

| Median of five, on a busy machine ([runs](data/canonical-answers.txt)) | Before | After |
|---|---|---|
| A Put over gRPC to a backend that answers at once, client included | 49.9 µs, 97 allocations | 49.1 µs, 98 |
| Replacing the header | | 196 ns |
| Checking a transaction | 408 ns | 404 ns |

The runs of the first row spread from 41 to 53 µs, so it rules out only a large cost.

A response counts as canonical if Go's encoder, given what was decoded, writes the same bytes. That check found one more departure:
native frames had their body last. Sending requests in odd but valid encodings, to etcd as well, found that our parser let a field
with the wrong wire type clear a real one, and it also replaced a repeated operation where protobuf merges. A log entry that an older
version wrote with such a request now replays with etcd's meaning. We know of no client that sends one.

A wrong guess: Node's STM failed with conflicts, which looked like more of the same. It failed on etcd too, because of how the test
had set up its keys. So those scripts always run against etcd as well.

## Staleness

A transaction with no operations was serializable, as in etcd, because it had no range that was not. Now it must ask. One whose ranges
all ask stays serializable, comparisons included: that is how etcd's clients ask, and they expect an answer without a quorum.

`Status` on an emptied replica gave revision 1. It could have given revision 0 and an entry in `errors`, but callers read the revision
without looking there. So it fails, with the reason in its text. It needs no quorum on a replica that serves, since tools use it to find the leader.

Looking for more of the kind found these, each now with a test:

- `Status` straight after a write gave the revision before it. The loop published its status at most every 10 ms, and now also does when asked.
  Making `Status` a read would have exposed it to refusals under load, and to a stuck loop.
- A relay's `Status` had revision 0, and its `MemberList`, unless linearizable, was empty.
- A replica that was catching up took logins by its old passwords, although the cluster had a leader.
- Behind a relay, a serializable read at a revision just given to the same client failed as "a future revision". Software transactions read so.
- The log said that the replica was ready up to 20 ms before its gRPC server stopped turning connections away.
