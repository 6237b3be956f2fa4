# A replica that is behind forwards

**Problem.** A replica that could not serve had three remedies, and each left someone out. It shed its clients, which failed those with one endpoint ([B295](bugs/b295-brief-stall-fails-calls.md)).
It paused watches, for a minute at most and only if they were not blocked ([B270](bugs/b270-copy-ends-watches.md)). And with a stuck state loop it did neither: reads waited without end, and a watch could not leave, since its parting notice had to come from that loop.

**Design.** `node/forward` stands between the server of etcd's API and the replica, and runs a relay while the replica is behind. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| When? | By the effect: it lacks for 1 s what a quorum has applied, or is catching up. A load that delays all starts nothing. | A rule for each cause. A verdict, which also covers a slow link or processor, where forwarding only adds work. |
| Which way? | The peer port, after the usual greeting. A member can already write anything, so believing it about its clients widens nothing. | Client URLs: each replica would need a client certificate that is named as a proxy, so defaults would not do. |
| For whom? | etcd's API. Forwarded calls travel by the native protocol, so there can be no loop. | The native protocol too: its clients learn the members, and do better to move. |
| Is the relay always there? | It starts when needed, and stays a minute. | Always: connections and a ticker at every idle replica. |
| Where had a quiet watch got to? | The hub keeps a `Place` for each, which another goroutine can read: one atomic store for each lane and pump. On the way back, a progress request that the client does not see. | Asking the state loop, which may be stuck. Probing every stream every 2 s. Serving all watches through the relay's feeds, always. |

The hub's pause, the waits that outlasted shedding, and the locks' repetition of steps are gone.

**What it cannot do.** Forwarded bytes still pass through the replica's processor and link. With 5% of a core, or 10% loss, a client of etcd's that watches every write and makes no call still lags.
It is never steered, because only a call can put a client on trial. Ending its stream while the replica is slow, as is done while it is cut off, would move it, but a client with one endpoint would then reopen its stream every second. That was not tried.

A write that the replica had already taken stays with it. Sending it again under the frontend's lent identity was considered, but the frontend relies on being the only sender in that session.

**Cost.** At a healthy replica, each call of etcd's API takes two more allocations, of 304 bytes in all, and each watch response none. `go test ./internal/node/forward -bench .` gave 1.4 to 2.0 µs a call and 0.3 to 0.9 µs a response,
on a machine loaded to four times its cores, so those are upper bounds. The effect on a whole cluster, and on memory for each watch, was not measured.

**Tests.** `forward.TestAStreamThatMovesLooksUnbroken` moves a stream between two real hubs that stall at random. `steadyhand.TestAReplicaThatIsBehindForwardsAsItsClients` uses real processes, TLS, a password and certificates.
`watch.TestWatchersGetEveryEventOrACancellation` now checks that no place passes an event that was not sent.
