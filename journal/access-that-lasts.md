# Three kinds of access that outlast their right

**Problem.** The manual admitted three leaks under default settings. A revoked user reads at a cut-off replica, a stolen simple token lasts while it is used, and an expired certificate keeps its connections.
Each has a one-line remedy. A remedy may not fail a call that etcd would serve (promise 8), lose a lease that is renewed on time (promise 6), or rest a read on a clock.

**What etcd does.** The same script ran once against etcd 3.7.4 and against this program, as real processes on loopback.

| Call | etcd | Steadyhand |
|---|---|---|
| A user's serializable read, 15 s after the other two of three members were frozen | served | served |
| A read each second for 12 s, with a token that lasts 3 s unused | all served | all served |
| The same token after 7 s unused | refused | refused |
| A put on an open connection, 2 s after its certificate expired | served | served |
| A put on a new connection, with that certificate | refused | refused |

None of the three is fixed. Each proof names two runs that a replica cannot tell apart, in one of which it must serve.

## A revoked user at a cut-off replica

Cut replica R off. In one run the majority then revokes a user, and in the other it does nothing. R receives the same messages at the same times in both, so it answers that user's serializable read alike.
In the second run etcd serves the read, however long the cut lasts, so R must. Hence R serves it in the first.

The only other way is to make the first run impossible: a revocation would be answered only once every replica has it, or has stopped serving.
That waits for one particular machine, so a dead replica would prevent the revocation of a stolen password. A time limit on that wait is a lease, which rests R's reads on its clock, and fails the second run anyway.

What R shows is bounded. Its users and its keys come from one prefix of the log, so the user sees only what it was allowed to see when that was the present.

**Tried.** etcd needs a quorum for a login, and a replica here does not, so a user whose password has been changed can still log in at R. Refusing such logins for all but root takes two lines, and the 13 tests of logins, tokens and cut-off replicas that were run passed with it.
It was not kept. Whoever knew the password could have kept a token in use, so it stops nobody who means harm, and it would end the serializable reads of every client that starts during an outage.
It was [made later](bugs/b2335-old-password-logs-in.md), since a right answer outranks those reads.

## A stolen simple token

A token is a bearer's secret. In one run its owner uses it for a year. In the other, the owner stops after a minute, and a thief sends the same calls. The replicas see the same bytes.
The owner may have no password to log in with (`Config.Token`), or a library that does not log in again for its streams, and etcd serves it for the whole year. So any greatest age fails that owner's calls, and ends its leases.
That is not hypothetical: tokens here did have a greatest age, and [B257, B259 and B286](tokens-in-use.md) were the result.

- *Bind the token to an address or a connection.* The owner changes both when it leaves a failed replica or relay, or its NAT forgets it, and etcd takes its token from anywhere.
- *Replace the token as it is used.* etcd's API has no way to hand a client a new token but a login.
- *Age only the tokens of clients that can log in again.* The thief says that it cannot.

Setting the password again voids the token at one entry of the log, and JWTs give a fixed age to those who want one.

## An expired certificate

In one run an honest client holds a connection past its certificate's expiry, and in the other a thief does. The replica sees the same handshake and the same calls, and etcd serves the honest one.
If the replica closes the connection, that client cannot make another, so its calls fail and its leases end. For peers it is worse: certificates that were issued together expire together, and the cluster would lose every link at once,
at a moment that one wrong clock can bring forward.

- *Close it once the same name has connected with a newer certificate.* A fleet shares one name, and its workers renew at different times, so this cuts off the slower ones.
- *Send GOAWAY.* Calls under way survive, but the honest client's next connection fails as before, and a thief ignores it.

A revocation is the operator's word that the holder is not honest, which is the fact that an expiry lacks. It closes open connections within about a second,
and it does so after the expiry too (`secure.TestARevocationEndsTheConnectionOfAnExpiredCertificate`). Some authorities drop expired certificates from their lists, and then a rolling restart is the way.

## A second reading

This is a model's verdict, from reading alone. The first two proofs hold. The first covers a replica that is cut off: one that merely lags could ask before each serializable read, but would then wait where etcd does not.
The third rests on promise 8 rather than on two runs that look alike, since a replica can see that a certificate has expired. It holds for as long as the promise covers a call that etcd serves with such a certificate.
