# B222: a watch with a marked token in `Config.Token` fell silent when the token was revoked

**Found by** an independent test of the fixes for tokens. The fix for [B194](b194-new-token-at-laggard.md) widened it: before, by reading, it took a login at a replica that knew no leader.

**How it showed.** A program logged in with etcd's Go client while the quorum stalled for 1.3 s, and gave the token to another client in `Config.Token`. Later the password was changed.
That client's watch had no event and no error for the 12 s observed, and opened ten streams a second. Without the stall it ended with "invalid auth token". No event leaks.

**Cause.** A token that no quorum has confirmed is marked. A watch's refusal for such a token ends the stream with `Unavailable`, so that the client logs in again. One with `Config.Token` never does.

**Fix.** A stream does not show whether its client has a password, and to pass every refusal on would bring back B194, which ends valid watches for good. So a connection's client is sent back to log in four times, the last three
a second apart. If it then shows the same token again, with no login and no stream with another token in between, the refusal is passed on. Streams that are refused together count once. Renewals are treated alike.

The watch ended with "invalid auth token" after 3 s with one endpoint, 5 s through a relay and 10 s with three endpoints. Before, it was silent for the 25 s observed, and `KeepAliveOnce` timed out.
None of 96 watches of clients with a password ended in any of six such runs, in which a follower was paused for 1.1 s or cut off.

**Cost.** If several streams of a client with a password are refused together, all but the first wait a second before they resume. By reading, with `--keep-stock-clients` and two endpoints, such a client's watch
now ends if a cut-off member gives it void tokens for 3 s. It used to be silent until the member was back.

**Test.** `etcdapi.TestAWatchEndsWhenAnUnconfirmedTokenThatItsClientCannotReplaceIsRevoked` fails without the fix. `TestAVoidTokenIsFinalOnlyIfItsClientNeverLogsInAgain` shows both sides, for renewals.
