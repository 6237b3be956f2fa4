# B185: when tokens expired, writes were refused as "too many requests"

**Found by** an independent test of the clients.

**How it showed.** A burst of 300 puts of 50 KB came just after their token had expired. About one in eight of all puts failed with "too many requests", which etcd's Go client does not repeat.
With a valid token, puts failed or timed out at a relay that had just restarted.

The fix for [B170](b170-bursts-refused.md) hid that load, since such calls now wait. Heavier ones still showed both: with bursts of 1,000 through a relay, 573 of 7,000 puts were refused.
With 300 clients and 150 KB each, across two restarts of the relay, 257 of 1,422 timed out or lost their connection.

**Cause.** Both kinds of caller count as strangers, who have a sixteenth of each limit and are read at 2.5 MB a second. One whose token had expired was told to wait, and so did not log in again.
A relay learned that a token was good only from the answer to a whole call, and its connection remained a stranger's until the next call began.

**Fix.** A call with an expired token that finds no room, or an overload, is told "invalid auth token", over gRPC and JSON, unless it is a login ([B221](b221-login-recursion.md)). Before a relay paces a gRPC connection, it asks a voter about the credential.
If that is good, the connection and its commands are the user's from then on. In the two heavier runs no put was then refused or timed out. Two of the 1,680 in the second were bounced until they failed,
which is another bug, of crowds that connect at once.

Left as it is: a token that was revoked, and has not expired, waits for room like any stranger's, since a replica that lags could be wrong about it. And a new connection whose first calls carry an expired token is still paced until its client has logged in.

**Cost.** A stranger with a well-formed token costs a relay's voter one check for each turn that it is paced. Its connection is not read meanwhile, for a second at most.

**Test.** `etcdapi.TestAnExpiredTokenThatFindsNoRoomIsToldThatItHasExpired` and `TestAValidTokenThatIsNewToARelayIsNotPacedAsAStrangers`, which fail without the fix.
