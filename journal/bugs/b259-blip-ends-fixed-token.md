# B259: a one-way fault of 2 s ended the streams of etcd's Go client if its fixed token had expired

**Found by** an independent test of the clients.

**How it showed.** Six of etcd's Go clients had a `Config.Token` that had expired, a session and a watch. For 2 s, packets to and from one follower's peer port vanished. Three watches ended with "invalid auth token", and three sessions ended.
With a valid token nothing did. On etcd no watch ended, and one session.

**Cause.** A stream outlives its token, but a replica that is cut off ends that client's streams, so that they resume elsewhere. No replica would then take the token.

**Fix.** For a minute after it was cut off, a replica takes a stream with an expired token, if the same connection began one of that kind with it in time (`etcdapi/readmit.go`). A watch then stays there.
The others send on a watch that resumes with an expired token, as in [B222](b222-marked-static-token.md), and renewals go round by themselves. Nothing ended in 18 runs with faults of 2 s and 6 s.

Not to end such streams would have been simpler. But a replica cannot tell them from those of a client with a password, whose token has as a rule expired too, and which is better off elsewhere.

An independent test found three gaps, two of them with the peer traffic of all replicas dropped for 2 s.

- Through one relay, 16 of 16 sessions ended. The relay took the stream back, but had dropped its receipt for renewals with the old one. It now keeps that for a minute, as it does for watches. None of 24 then ended, nor of 24 with two relays.
- With three replicas as endpoints, 16 of 36 sessions and 10 of 36 watches ended. A replica sent a client away for one kind of stream, and so closed the connection to which the other kind could have come back. It now keeps such a connection. None of 60 then ended.
- A relay starts as cut off, so in its first minute it took streams back without any fault. The token must now have been shown before the server was last cut off.

**Still open.** An expired token still opens nothing on a new connection. So such a client's streams end if their replica stops, or is slow and sends it away. They do on etcd too: when a follower of three was stopped, 4 of 18 such watches ended there, and 7 here.
When one of two relays restarted, 8 of 16 sessions and 8 of 16 watches ended.

**Cost.** A watch from a given revision, with an expired token, is refused only after four more attempts at an endpoint, which take 3 s or more. One that has been taken back is silent for as long as its replica is cut off, unless it requires a leader.

**Test.** `etcdapi.TestAStreamThatABlipEndedIsTakenBackWithItsExpiredToken` and `TestAWatchThatResumesWithAnExpiredTokenIsSentOnBeforeItIsRefused`, which fail without the fix.
So do, for the three gaps, `relay.TestTheReceiptForRenewalsIsKeptForAStreamThatComesBack`, `etcdapi.TestAStrayWatchDoesNotCloseTheConnectionThatRenewalsCanComeBackTo` and `TestAFaultBeforeAStreamBeganDoesNotReadmitIt`.
`relay.TestALeaseOfEtcdsClientWithAnExpiredFixedTokenOutlivesItsServer` is expected to fail.

A later independent test, with three relays as endpoints, saw a blip of 6 s end 39 of 154 watches, and one of 2 s end 4 of 146. No session ended, nor any watch with two relays or three replicas. Before these fixes all ended. The cause is not known.
Beside a follower that stayed cut off for 22 s or more, about a third of such clients lost their leases, as before.

**Closed** later: a simple token [that is in use](../tokens-in-use.md) no longer expires, and the tests that were expected to fail now pass. A JWT ends at its `exp`, as on etcd.
