# B261: a login that timed out ended the watches of etcd's Go client

**Found by** an independent test of the clients.

**How it showed.** 150 of etcd's Go clients each had a user of their own, with `--bcrypt-cost 12`, and all replicas were killed and restarted. Logins queued for more than their 10 s, and 115 watches ended for good with "request timed out".

**Cause.** That client logs in before each stream. It does not repeat a login after any of etcd's own errors, and takes one as the end of the watches.

**Fix.** Its login that times out is bounced, and so repeated. No watch ended in that run afterwards, nor with 100 users at a cost of 13, where all had events again within the 90 s observed.

**Limits.** Logins are no faster. Renewals wait for them too, so most leases of 10 s expired in those runs, as before. A login that finds no room at all is still told "too many requests" ([B221](b221-login-recursion.md)), which by reading ends a watch as well.
etcd did no better in a comparison. Beside 1,500 callers that kept guessing a password, 4 and 10 of 10 new watches ended there in two runs, and none here, though no login of theirs met that refusal.

**Cost.** Such a login now goes on until its caller's deadline, or its last attempt.

**Test.** `etcdapi.TestAWatchOutlastsALoginThatTimesOut`, which fails without the fix.
