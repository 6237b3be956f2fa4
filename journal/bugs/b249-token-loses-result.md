# B249: a token that expired between two copies of a write lost its large result

**Found by** a review of the fix for [B123](b123-put-after-timeout.md).

**How it showed.** This module's client, with a password and a link of 0.4 MB/s, sent a delete that returned 2.25 MB, 0.4 s before its token expired and behind a read that was then abandoned.
In 5 runs of 6, at replicas and through a relay, it got "applied, but its result is no longer kept". With a younger token it got the result.

**Cause.** The second copy was refused for its token. The client logged in and began the call afresh, and so stopped listening for the first copy, which had the only result. A hedge could do the same.
And a server handed a waiting result only to a copy with the very same token.

**Fix.** While another copy of a write that may return keys is out, such a refusal only makes the further copies wait for a login (`router.outlivesToken`). A server hands the result to any valid token of the same user. All 6 now get it.

**Cost.** Copies that are refused one after another may cause up to three more logins. The protocol is unchanged. With an older server the write waits for the first connection.

After `auth disable` no seal is checked, so a caller who knows a write's session and sequence gets its waiting result with a forged token. That is left as it is: such a caller may then read any key or change any password,
and gets the results that the store keeps with no token at all. Once authentication is on again, the forged token is refused, at replicas and relays.

**Test.** `client.TestAResultIsHandedOverThoughItsTokenHasExpired`, `TestAHedgeWhoseTokenHasExpiredLeavesTheFirstCopyToAnswer` and `native.TestAWaitingResultGoesToAnyTokenOfItsUser`. All fail without the fix.
