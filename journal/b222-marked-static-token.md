# B222: a watch with a marked token in `Config.Token` falls silent when the token is revoked (open)

**Found by** an independent test of the fixes for tokens. The fix for [B194](b194-new-token-at-laggard.md) widened it: before, by reading, it took a login at a replica that knew no leader.

**How it showed.** A program logged in with etcd's Go client while the quorum stalled for 1.3 s, and gave the token to another client in `Config.Token`. Later the password was changed.
That client's watch had no event and no error for the 12 s observed, and opened ten streams a second. Without the stall it ended with "invalid auth token". No event leaks.

**Cause.** A token that no quorum has confirmed is marked. A watch's refusal for such a token ends the stream with `Unavailable`, so that the client logs in again. One with `Config.Token` never does.

**Fix.** None, and none was tried in code. A stream does not show whether its client has a password. To pass the refusal on would bring back B194, which ends valid watches for good.
A replica could count the refusals of each token, but clients with a password may show the same token again too, so that needs more care than there was time for.
A program can avoid the bug by giving its client the name and password, or by logging in again if a token ends in `~`.

**Cost.** None, since nothing changed.

**Test.** `etcdapi.TestAWatchEndsWhenAnUnconfirmedTokenThatItsClientCannotReplaceIsRevoked`, which is expected to fail.
