# B1101: a burst of puts failed if the client's token had expired while it was idle

**Found by** an independent test of both Go clients with users.

**How it showed.** With no fault, 296 to 363 of 500 large puts from etcd's client failed with unknown outcomes, as replicas hung up. Of 20,000 small ones from this module's client, up to 17,806 were refused as too many.

**Cause.** Such calls count as strangers'. A stranger's connection was closed once it had sent 4 MiB for refused calls, though each call may send 20 KB before it can hear of that.
This module's client also sent a token that it knew to have expired, and its login then waited behind those calls.

**Fix.** Only what a call sends beyond its window counts. The client holds its calls for the login, if it made none between the time to renew its token and the expiry. In two runs of each case every put then succeeded, in under a second.

Two runs were too few. An independent attempt saw etcd's client hung up on in 6 of 15. Bursts of other shapes then showed four more causes.

| Cause | Fix |
|---|---|
| A stranger's connection was closed if their share had no room for the input that it held between turns. The burst itself filled that share. | A stranger's socket is read 4 KiB at a time, so its backlog stays in the kernel. The charge and the hang-up are gone. |
| Bytes for which the server had given credit counted as wasted. | They no longer do. |
| Whole requests were read at the strangers' pace, only to be refused, and the login waited behind them. | In a burst, a command with an expired token is told so in place of getting credit. |
| A call that found no room got `REFUSED_STREAM`, and a second of those fails a write: 856 of 20,000. | It too is told that its token is invalid. |

**Cost.** The first call after such a rest waits for a login, even if an open watch has kept the token alive.

**Test.** A case in `h2.TestStrangersAreReadOnlyAsFastAsTheirAllowance`, and `client.TestABurstIsNotSentWithATokenThatExpiredWhileTheClientWasIdle`. Both fail without the fix.
So do the four tests in `h2/strangersburst_test.go` without theirs. One of them replaces `TestWaitingStrangersShareALimitOnWhatWasRead`, with the same bound on real sockets, and no connection closed.

**A further independent attempt to break it** made 10,000 puts after an expiry, and saw no error. Of 20,000 small ones at once some are still refused, as with a valid token.
