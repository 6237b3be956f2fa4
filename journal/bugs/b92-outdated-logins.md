# B92: a removed member judged logins by its frozen users

**Found by** an independent test of the operator's tools.

**How it showed.** A removed member stayed among `etcdctl`'s endpoints, and a password was changed. A quarter of the calls with the new one
failed as "authentication failed", and the old one still got a token there.

**Cause.** A replica that knows no leader logs users in by its own state, for `accept-risk`. It marks a refusal as one to retry, but etcd's
API passed that on as final.

**Fix.** Over gRPC and JSON, a replica that is not serving sends elsewhere every login that it would refuse ([B112](b112-login-without-reason.md)), and one that serves without a quorum sends on a
password that looks wrong. Of the same kind: a replica out of service denied maintenance calls and new passwords by its old users, and now
sends those elsewhere too.

The native protocol still takes logins there, since `status` needs one to say why a replica is out of service, and `accept-risk` to work.
Our client retries such a refusal, and a token for a former password is of no use at a replica that serves.

**Cost.** Without a quorum, etcd's clients are not told that a password is wrong: they retry until their time is up.

**Test.** `etcdapi.TestOutdatedUsersDecideNoLogin`, which fails without the fix.
