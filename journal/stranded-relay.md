# A watch waits on a relay that reaches no replica

Until [B68](bugs/b68-moving-streams.md) and [B98](bugs/b98-relay-pause.md), such a relay ended every watch with `Unavailable`. Now a plain gRPC watch waits, in silence, and goes on without a gap once a replica is reached.
A test of those fixes asked whether that is a bug. It is not:

- A member of etcd that is cut off keeps its watches, and says nothing, unless they require a leader.
- etcd's gRPC proxy, by its source at 3.7.4, serves them from a Go client's watch, which tries again without end. It ends no stream for want of a connection.
- So ending them breaks promise 8. A client that does not resume would lose, in a short outage, a watch that etcd would have kept. Any time limit would only move the boundary.

A client that would rather go elsewhere says so as on etcd, with the `hasleader` header, and its stream ends after a second with "no leader". etcd's Go client is sent on without asking, and ours
moves by itself. `relay.TestOnAStrandedRelayAWatchWaitsUnlessItRequiresALeader` holds both sides.
