# B1101: a burst of puts failed if the client's token had expired while it was idle (partly open)

**Found by** an independent test of both Go clients with users.

**How it showed.** With no fault, 296 to 363 of 500 large puts from etcd's client failed with unknown outcomes, as replicas hung up. Of 20,000 small ones from this module's client, up to 17,806 were refused as too many.

**Cause.** Such calls count as strangers'. A stranger's connection was closed once it had sent 4 MiB for refused calls, though each call may send 20 KB before it can hear of that.
This module's client also sent a token that it knew to have expired, and its login then waited behind those calls.

**Fix.** Only what a call sends beyond its window counts. The client holds its calls for the login, if it made none between the time to renew its token and the expiry. In two runs of each case every put then succeeded, in under a second.

**Still open.** Two runs were too few. An independent attempt saw etcd's client hung up on in 6 of 15. A trace of ten more runs found a second cause behind every failure: a stranger's connection is also closed
if the strangers' share has no room for the input that it holds between turns, and the burst itself fills that share. Forgiving more bytes changed nothing. Refusing that connection's unfinished calls first might make the room, and was not tried.
`h2.TestABurstThatFindsTheStrangersShareFullKeepsItsConnection` is expected to fail.

**Cost.** The first call after such a rest waits for a login, even if an open watch has kept the token alive.

**Test.** A case in `h2.TestStrangersAreReadOnlyAsFastAsTheirAllowance`, and `client.TestABurstIsNotSentWithATokenThatExpiredWhileTheClientWasIdle`. Both fail without the fix.
