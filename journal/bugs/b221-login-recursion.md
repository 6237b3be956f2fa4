# B221: a login that found no room was told "invalid auth token", and etcd's Go client logged in again without a pause

**Found by** an independent test of the fixes for tokens. It came from the fix for [B185](b185-expiry-refuses-writes.md).

**How it showed.** Sixty clients whose tokens had expired made 1,200 gets at once, at a replica that remembered none of their passwords. They sent 62,000 to 225,000 logins, and 360 to 726 gets timed out.

**Cause.** etcd's Go client sends its old token with a login. B185 told every call with an expired token that found no room that its token was invalid, a login too. The client answers that with another login, recursively.

**Fix.** A login is left out of that rule, and is told "too many requests". The same load then sent 1,200 logins and was over in 5 s: 845 gets were refused at once, and none timed out. The transport has a similar rule, which by reading never meets a request of 2 KiB or less, and is left as it is.

**Cost.** None. As before B185, a call whose login is refused fails at once.

**Test.** `etcdapi.TestALoginThatFindsNoRoomIsNotToldThatItsOldTokenHasExpired`, which fails without the fix.
