# Compatibility with etcd

**The problem.** Programs written for etcd depend on details that no document states: error texts, the
order in which requests are validated, when a progress notice is withheld. Reading etcd's source finds
most of them and gives no way of knowing which were missed. So `conformance/` runs a real etcd 3.7.4
beside a real three-replica cluster, and Kubernetes' storage tests on top of one. Both suites were first
made to pass with etcd in Steadyhand's place (`-control`).

## What is compared

- 60 random sequences of 1,500 steps (20 seeds; plain gRPC, etcd's client and ours) agreed on every
  response, among them 19,173 errors, and on 123,646 watch responses. The default is 4 seeds.
- Kubernetes: all 59 conformance functions that its `etcd3` package's tests call, with both clients. The
  sixtieth, `RunTestOptionalWatchBookmarksWithCorrectResourceVersion`, is not one of those and is left out.

Not compared, because two etcds would differ too: the values of cluster and member IDs, terms and chosen
lease IDs; the order of leases and of a lease's keys; a remaining TTL, beyond its bounds; how events and
streamed ranges are grouped into messages; ties in a sort of more than twelve keys. The test lets every
replica catch up before a serializable read or a new watch, since etcd's followers may lag as well.

The clusters run with `--keep-stock-clients`. Without it, on a machine with three times more runnable
threads than cores, replicas were judged slow and ended the tests' streams, as they are meant to. So these
suites say nothing about shedding.

## What it found

In Steadyhand, all fixed:
- A request both oversized and invalid was called too large. etcd checks size last, and only for writes.
- Our client accepted streamed ranges that etcd refuses, and wrapped the error for a refused watch.
- An empty store reported a size of zero, on which `etcdctl endpoint status` crashes. Only running etcdctl itself showed it.
- A watch that had just moved to another replica got no answer to progress requests until the next write.
  We had copied etcd exactly; but a watch resumes at the revision after the present one, and ours move often.

In etcd 3.7.4. The generator steps around the first two, and a separate test shows that we survive them:
- A transaction that deletes from a key to the end and then puts a key in that range passes the duplicate
  check. Compacting at its revision loses the key, and the server exits when it is next read.
- A put that keeps the value or lease of a key that its transaction has deleted makes the server panic.
- Once, under the race detector, a new watch's first event lacked `prev_kv`. The source starts the watch
  before it records that option. The test now asks etcd for the missing value.

## Deliberate differences

| | etcd | Steadyhand |
|---|---|---|
| A slow replica | keeps its clients | [sends etcd's Go clients away](stock-clients.md#the-exact-rules) if they have another endpoint, unless `--keep-stock-clients` is set |
| A call that a replica turns away unapplied | various errors | `Unavailable`, "there is no connection available": the text on which etcd's Go client repeats a write |
| Require-leader | fails new calls at once, streams after three election timeouts | fails both after one second without a leader |
| Progress request while a watch starts at the next revision | dropped | answered |
| Progress request while a watch is catching up | dropped | answered when it has caught up |
| History | kept until compacted | also trimmed to `--history-bytes` |
| A full store | an alarm that must be cleared | refuses growth until there is room; its alarm only reports that, and ends by itself |
| `Defragment` | rewrites the file | succeeds and does nothing |
| `Status.version` | its own | "3.7.4", by which Kubernetes chooses features |
| `MemberAdd` | a voter at once, unless asked for a learner | a learner, promoted when it has caught up |
| `MemberUpdate` with a malformed URL | accepted | refused |
| `RangeStream` with a sort target but no order | sorts each chunk on its own | sorted as a whole, in one chunk |
| `GetStream` through our client | chunks | one chunk |
| A malformed command | `Internal` | `InvalidArgument` |
| A response's encoding | any valid protobuf | canonical, so that it does not depend on how a runtime merges or orders fields; requests may be encoded in any valid way |
| A login at a member that has not caught up | answered | taken only while it knows of no leader, so that an operator can `accept-risk`, and with no revision. Out of service, it gives gRPC and JSON its reason instead; only etcd's Go client gets a token, and is made to log in again if that proves void |
| `/health` and `/readyz` at a relay | no relay | they learn of alarms, and that no write has completed for 5 s, within a second |
| Pings | at most one in 5 s, and only with a stream | one a second, with or without |

[store-layout.md](store-layout.md) lists the store's own limits, and [docs/etcd.md](../docs/etcd.md) every call and flag.

## Serving gRPC

These choices were reasoned from grpc-go's source, and not measured against their alternatives.

- **Bytes pass through.** The store parses requests and encodes responses anyway, so the server does neither.
  It completes a header by appending a second one, which protobuf merges. That was wrong, and it [now replaces the header](canonical-answers.md).
- **One gRPC server between two sheddings,** since stopping a server is grpc-go's only way to send GOAWAY. [Our own transport](stock-clients.md) has since replaced it.
  It waits for unfinished handshakes first, so those are cut off after 20 ms. Reads, renewals and watches end
  at once, because clients repeat them. Writes get 3 s, because a client cannot.
- **Fixed windows, 2 KiB read buffers and 256 stream workers.** Long-lived streams occupy workers; beyond 256
  of them each call gets a new goroutine, as by default.
