# B229: a client with a fixed token was sent away by every replica without a quorum

**Found by** an independent test of the fix for [B201](b201-renewals-in-step.md), which caused it.

**How it showed.** All three replicas were cut off from each other for 16 s. Ten of etcd's Go clients had a `Config.Token`, a watch and a lease. Of their 407 serializable reads, 146 took over 250 ms, and up to 2.5 s.

**Cause.** A replica took a confirmed token for proof of a login elsewhere, and sent its client away each time that it came back.

**Fix.** A client whose stream is already waiting when the lobby lets it in has no other endpoint that keeps it. It is left alone for as long as its streams keep coming. In the same run 10 of 2,461 reads were slow, one for each client.
In case the stream came at that moment by chance, every other one is then refused unread, which gRPC repeats elsewhere ([B145](b145-watch-in-step.md)).

**Left open at first.** That one wait, of 3 s. A client that logs in at one replica and brings its streams to another shows the second just what one with a fixed token shows, and it loses its leases unless it is sent away.
Tokens that differ at each login would tell them apart, but a relay merges watches only if their tokens are equal. A shorter absence would be over before a slow login is.

**Cost.** The rest of B201's fix gives the same wait, but of 0.75 s, to a client with no token, if it has one endpoint, and often if it has two. With three, none of 2,993 reads waited.
The lobby cannot tell its guests apart, so they all wait for 3 s while any is meant to.

**Test.** `etcdapi.TestAClientWithNowhereElseIsLeftAloneForTheRestOfAnOutage` fails without the fix. `TestAClientWithNowhereElseIsNeverSentAwayInAnOutage` showed the rest.

**What was tried since.** GOAWAY with no wait in the lobby costs nothing where there is nowhere else, but beside a cut-off member 11 and 12 of 24 leases expired. Nor did it do to send nobody away, and have healthy replicas bounce half of the
logins for renewals: 14 of 24 expired with users off, and 20 after a change of password, where none does now. Both were left out. This bug and B201 pull against each other: the test that is expected to fail and
`TestAReplicaThatCannotServeStepsAsideForAClientThatLoggedInElsewhere` show a cut-off replica the same stream with the same token, and want opposite things.

**Closed** by [passing a login on](../fewer-guesses.md#passing-a-login-on), which makes those two cases differ. A client that never logs in is no longer sent away. With all three replicas cut off, the p99 of serializable reads
by clients with a fixed token was 2.9 s before, and is now 5 ms or less. With a password it was 30 ms or less, with users on or off, and through a relay. `TestAClientWithNowhereElseIsNeverSentAwayInAnOutage` now passes, and fails without the change.
