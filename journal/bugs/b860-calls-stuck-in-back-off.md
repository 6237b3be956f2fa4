# B860: under packet loss, calls of etcd's client timed out in TCP's back-off

**Found by** `caches` with etcd's client, where [two calls timed out](../musts-measured.md) as the leader began to lose 10% of its packets. Those two were not traced, and four more faults of that kind, before the fix, failed none.

**Cause.** A harness made it common: three servers of etcd's API with no replica behind them, 400 of etcd's clients, and 20% loss at one server, which became slow after 1.3 s.
`ss` was run on the connections of calls that had lasted 3 s. Nearly all had lost one segment several times over, each time after twice the wait, and were waiting 1.6 to 3.3 s for the next attempt.
Mostly that was the client's kernel. The server's GOAWAY had arrived, but named no last call, so gRPC went on waiting.

| Change | Calls that timed out, in each run | Where the slow ones were stuck |
|---|---|---|
| None | 3 | the client's kernel |
| Only the server retransmits sooner | 9 | the same |
| A second GOAWAY names the last call that was read | 2, 0 | the server's kernel |
| That, and `TCP_THIN_LINEAR_TIMEOUTS` | 16, 0 | the same. It still backed off. |
| **That GOAWAY, and `TCP_RTO_MAX_MS` of 1 s for those sent away** | 0, 1, 0, 1, 0 | not looked at |
| None, run beside the last | 3, 1, 11, 12, 0 | |

The machine was overloaded in most of these runs.

**Rejected.** Naming the last call in the first GOAWAY, as a starved replica does, failed none in one run with quicker retransmissions. But it fails large writes that cross it ([B275](b275-goodbye-fails-large-puts.md)).
So the second waits until the client's kernel has acknowledged the first, and is not sent to a client with large requests.
Capping every connection's back-off would end each after about 15 s of a partition, where the kernel's default is 15 minutes. That figure is from the kernel's rule, and was not measured.

**Left.** The cap needs Linux 6.15. A client is sent away only once it is known to have other endpoints, which a stalled connection cannot show, so this helps most where clients were tried beforehand.

**Tests.** `h2.TestADismissedClientIsToldWhichOfItsCallsNeverArrived` and `TestADismissedClientsLostPacketsAreSentAgainEachSecond` fail without their fixes. `TestAClientThatHasYetToGetItsDismissalIsStillRead` guards the wait.
