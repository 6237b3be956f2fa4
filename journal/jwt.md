# JWTs: who checks what

**Problem.** `--auth-token jwt,...` stopped the program (B315), though common etcd configurations set it. Some give only a public key, and sign tokens elsewhere.

| Option | Verdict |
|---|---|
| Accept the flag, and issue simple tokens | Tokens signed elsewhere would fail, as etcd's `TestAuthJWTOnly` shows. |
| Log the JWT, and have the store verify it | A replay would depend on a key file, and the loop would check signatures. |
| Have the replica turn a JWT into a simple token | A lagging replica would make a wrong one, and a user without a password has no key. |
| Verify at the replica, and log the claim | Built. The others were only thought through. |

Servers and relays read a JWT's expiry unverified, so streams, readmission and receipts treat both kinds alike, and a relay needs no key.
A login's JWT has a simple token inside, and so dies with its password and its history. One signed elsewhere has only etcd's auth revision, so that jumps with a new history.

**Cost.** Checking a token that has been seen takes 1.8 µs for RS256, and 0.7 µs for a simple one (`login.BenchmarkAKnownToken`, one run on a busy AMD EPYC).
New signatures are checked where requests are read, so the time spent on wrong ones is rationed.

**Wrong guesses.** A receipt's scope was still read at a simple token's offset, so renewals through a relay ended with their JWT; `relay.TestAStreamOfRenewalsOutlivesItsJWT` showed it.
An `exp` of 0 was expected to be refused. The library, and so etcd, takes it for no expiry, and that was kept.

**Tests.** `login.TestEverySigningMethod`, `TestJWTsSignedElsewhere`, `TestEveryWayInTakesJWTs` and `TestNoTokenOutlivesARestore`, and the seven JWT cases of etcd's suite.
