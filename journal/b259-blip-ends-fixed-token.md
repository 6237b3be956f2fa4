# B259: a one-way fault of 2 s ended the streams of etcd's Go client if its fixed token had expired

**Found by** an independent test of the clients.

**How it showed.** Six of etcd's Go clients had a `Config.Token` that had expired, a session and a watch. For 2 s, packets to and from one follower's peer port vanished. Three watches ended with "invalid auth token", and three sessions ended.
With a valid token nothing did. On etcd no watch ended, and one session.

**Cause.** A stream outlives its token, but a replica that is cut off ends that client's streams, so that they resume elsewhere. No replica would then take the token.

**Fix.** For a minute after it was cut off, a replica takes a stream with an expired token, if the same connection began one of that kind with it in time (`etcdapi/readmit.go`). A watch then stays there.
The others send on a watch that resumes with an expired token, as in [B222](b222-marked-static-token.md), and renewals go round by themselves. Nothing ended in 18 runs with faults of 2 s and 6 s.

Not to end such streams would have been simpler. But a replica cannot tell them from those of a client with a password, whose token has as a rule expired too, and which is better off elsewhere.

**Limits.** An expired token still opens nothing on a new connection. So such a client's streams end if their replica stops, or is slow and sends it away. They do on etcd too: when a follower of three was stopped, 4 of 18 such watches ended there, and 7 here.

**Cost.** A watch from a given revision, with an expired token, is refused only after four more attempts at an endpoint, which take 3 s or more. One that has been taken back is silent for as long as its replica is cut off, unless it requires a leader.

**Test.** `etcdapi.TestAStreamThatABlipEndedIsTakenBackWithItsExpiredToken` and `TestAWatchThatResumesWithAnExpiredTokenIsSentOnBeforeItIsRefused`, which fail without the fix.
