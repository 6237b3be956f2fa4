# B1162: a login that found no room ended the watches of etcd's Go client

**Found by** reading, in [B261](b261-login-timeout-ends-watch.md), and then staged with that client against a stand-in backend. It was not staged on real processes.

**How it showed.** The watch ended for good with "too many requests".

**Cause.** That client logs in before each stream, and takes such a refusal as the end of its watches.

**Fix.** Its login is bounced after 0.4 s, and so repeated. One with under 15 s left is still refused at once, as [B221](b221-login-recursion.md) requires.

**Cost.** Such a login goes on for its 100 attempts, or until its deadline. Logins are no faster, so renewals still wait behind a crowd of them.

**Test.** `etcdapi.TestAWatchOutlastsALoginThatFindsNoRoom` fails without the fix.
