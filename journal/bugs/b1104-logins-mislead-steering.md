# B1104, B1105: steering by logins harmed two kinds of client (the second is open)

**Found by** an independent attempt to break [the change that brought them](../fewer-guesses.md).

## B1104: a client that fetched its own JWT lost its watches

**How it showed.** The JWT had expired, and a follower was cut off for 4 s. 12 and 10 of 20 watches ended, where none had before.

**Cause.** One login made the replica take the client for one with a password, and send it away. Its leave to resume went with its connection.

**Fix.** As before that change, a connection that has such leave is kept. All 20 watches then went on.

**Test.** `etcdapi.TestAClientThatFetchedItsOwnTokenIsTakenBackAfterACutOff` fails without the fix.

## B1105: healthy replicas fail logins of a client with one or two attempts

**How it showed.** With `MaxUnaryRetries` of 1 and three endpoints, 15 of 100 logins failed. With 2 and five, 4 of 100 puts did, after their JWT's expiry. None failed with the default.

**Cause.** Every replica passes on a login of a client that opens no streams, so one login can be bounced by several in a row.

**Not fixed.** To pass on only the logins for renewals would leave watches at a cut-off endpoint. The change stays, since B201 cost leases.

**Test.** `etcdapi.TestHealthyReplicasFailNoLoginOfAClientWithOneAttempt` is expected to fail.
