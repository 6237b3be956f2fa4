# B2335: an old password logged in at a cut-off replica

**Who found it.** It was [a stated limit](../access-that-lasts.md), and an independent test of those showed it on real processes.

**How it showed.** Five seconds after a change of password had been acknowledged, a cut-off replica took the old one, and its token could read keys serializably. etcd gives no token without a quorum.

**Cause.** A replica that no quorum answered checked every login against its own users.

**Fix.** It now refuses, as unavailable, unless the user has the root role.

**Cost.** As on etcd, a client that starts during an outage gets no serializable reads. With another user's password, `status` then shows only what a stranger is told, and `top` needs root's, a token or a certificate.

**Test.** `login.TestWithoutAQuorumAnOrdinaryUserGetsNoToken`.

## Open: B2480

Root's old password still logs in at a replica that has not heard of the change, and a user's old password still opens its console and metrics.
The token is void at every replica that knows better, but it can read, and take a stale backup of, the state that the cut-off replica has.

Root must be able to log in without a quorum: that is how an operator takes a last backup from the survivors of a lost majority, and how `status` says why a cluster waits.
To close this, those commands would have to prove access to the data folder, as `accept-risk` does, and so could no longer be run from another machine. That has not been built.

`login.TestWithoutAQuorumRootsOldPasswordGetsNoToken` is expected to fail.
