# B194: setting a password again while a follower lagged ended watches for good

**Found by** an independent test of the clients.

**How it showed.** A password was set again to the same text while one follower was paused for 300 ms. About 20 of 96 watches of etcd's Go client ended with "invalid auth token", which it takes as final.

**Cause.** There were two. The follower refused the new token by its old users, which the fix for [B165](b165-denied-by-old-users.md) ended. After that, up to 15 of 96 watches still ended, in 7 runs of 8, most of them with a pause of 1.1 s.
A follower that cannot confirm its users gives a token by the old ones, which is void. [B144](b144-removed-gives-void-token.md) marks such tokens, but it did so only if the replica knew no leader at the moment of answering.
One that has just woken may know a leader by then.

**Fix.** The login's answer itself says whether a quorum confirmed the users, through a relay too, and the mark follows that. A marked token is no longer checked before its stream begins, which old users could pass.
Instead, a watch's refusal for that token ends the stream with `Unavailable`, and the client logs in again. No watch ended in 8 such runs.

As on etcd, a watch is still refused for good if the password is set between a confirmed login and the watch's creation. A client that cannot log in again was never told: see [B222](b222-marked-static-token.md).

**Cost.** Protocol: the native answer has one more field, which older clients and relays ignore. A relay marks no token from a replica of an earlier version.

**Test.** `replica.TestAReplicaThatMissedAPasswordsResetTakesTheNewToken` fails without B165's wait. `login.TestATokenIsUnconfirmedIfNoQuorumAnswersThoughALeaderIsKnown`,
`etcdapi.TestAWatchEndsForItsTokenOnlyIfAQuorumConfirmedTheLogin` and `relay.TestARelayPassesOnThatATokenIsUnconfirmed` fail without this fix.
