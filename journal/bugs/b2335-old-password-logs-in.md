# B2335: an old password logged in at a cut-off replica

**Who found it.** It was [a stated limit](../access-that-lasts.md), and an independent test of those showed it on real processes.

**How it showed.** Five seconds after a change of password had been acknowledged, a cut-off replica took the old one, and its token could read keys serializably. etcd gives no token without a quorum.

**Cause.** A replica that no quorum answered checked every login against its own users.

**Fix.** It now refuses, as unavailable, unless the user has the root role.

**Cost.** As on etcd, a client that starts during an outage gets no serializable reads. With another user's password, `status` then shows only what a stranger is told, and `top` needs root's, a token or a certificate.

**Test.** `login.TestWithoutAQuorumAnOrdinaryUserGetsNoToken`.

Root's old password still logged in, which was [B2480](b2480-roots-old-password.md).
