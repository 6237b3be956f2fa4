# B1104, B1105: steering by logins harmed two kinds of client

**Found by** an independent attempt to break [the change that brought them](../fewer-guesses.md).

## B1104: a client that fetched its own JWT lost its watches

**How it showed.** The JWT had expired, and a follower was cut off for 4 s. 12 and 10 of 20 watches ended, where none had before.

**Cause.** One login made the replica take the client for one with a password, and send it away. Its leave to resume went with its connection.

**Fix.** As before that change, a connection that has such leave is kept. All 20 watches then went on.

**Test.** `etcdapi.TestAClientThatFetchedItsOwnTokenIsTakenBackAfterACutOff` fails without the fix.

## B1105: healthy replicas fail logins of a client with one or two attempts

**How it showed.** With `MaxUnaryRetries` of 1 and three endpoints, 15 of 100 logins failed. With 2 and five, 4 of 100 puts did, after their JWT's expiry. None failed with the default.

**Cause.** Every replica passes on a login of a client that opens no streams, so one login can be bounced by several in a row.

| Option | Verdict |
|---|---|
| Pass no login on; the cut-off replica sends GOAWAY, after which the client's turns begin at random | Each attempt has an even chance, so a short lease would often expire. |
| Pass logins on only while a member has a verdict | Nobody has one on a removed member, or on a relay. |
| Go back to guessing at the cut-off replica | That is [B229](b229-sent-away-in-outage.md). |
| **Chosen:** pass on only the logins of a stuck `KeepAlive` | It is the one stream that gRPC never repeats. Only this was built. |

**Fix.** A login is passed on only if it requires a leader and has no deadline, as `KeepAlive`'s do, and follows another such by 0.4 s with no stream or command between them, serializable reads aside.
Other streams need no healthy replica's help. One that cannot serve refuses every other new watch, and bounces a first renewal with a refusal too, so gRPC takes those to the next endpoint with no login.

**What no rule can tell apart.** A program that only calls `Authenticate`, with `WithRequireLeader` and no deadline, shows a replica the very calls of a stuck `KeepAlive`. With one attempt it can still have one fail. That is listed with [B126](b126-crowd-fails-calls.md).

**Cost.** At first a client that had made a command since its last login got past a cut-off replica half a second later, and one lease of 3 s expired in eleven runs. So commands count only while no member has a verdict.
None of 180 leases of 3 to 5 s was then lost, in six runs.

**Test.** `etcdapi.TestHealthyReplicasFailNoLoginOfAClientWithOneAttempt` fails without the fix, and `TestOtherStreamsWithAPasswordGetPastAMemberThatCannotServe` without the refusals.
The tests of [B201](b201-renewals-in-step.md) now open their streams as `KeepAlive` does: with no deadline, requiring a leader, and half a second apart.

**An independent attempt to break it** lost no lease. It did not use clients with few attempts.
