# B1100: killing one replica cost leases, if each worker had its own password

**Found by** an independent test of both Go clients with users. K27 had admitted it only for a restart of every replica.

**How it showed.** 3,000 of etcd's clients had a user each, and a lease of 10 s. One replica of five was killed, and 160 leases expired. A clean restart lost 124.

**Cause.** That client logs in before each stream. Each replica remembered only the passwords that it had checked itself, so the others' logins queued for bcrypt, at about 16 a second.

| Option | Verdict |
|---|---|
| More processors for bcrypt | Four times as many at most, so a larger fleet would lose leases again. |
| Expiry waits for the queue | `KeepAlive` gives up after a TTL anyway. |
| Take the old token that comes with the login for proof | A wrong password would be accepted. |
| Put a digest of the password in the token | Tokens are logged, so a data folder would let passwords be guessed without bcrypt. |
| Send the login round to a replica that remembers it | After a rolling restart none does. |
| **Chosen:** replicas tell each other the digests | As they do the uses of tokens. Only this one was built. |

**Fix.** `uses.Passwords`, from cluster version 3. The digest is keyed by the user's salted hash, so a new password voids it. In the same run no lease was then lost.

**Cost.** Digests cross the peer links. Whoever has one and the hash, as a peer does, can guess at that password without bcrypt's delay. Before, that took a replica's memory.
Each replica also sends each peer one more small question in each round.

**When every replica stopped at once** the digests were gone, and 3,000 runs of bcrypt take three minutes of a core. On a disk they would defeat bcrypt, and if expiry waited for the queue, anyone could delay it by guessing passwords.
So each replica now keeps them in `--runtime-dir`, which must be in memory, in a file that only its user can read (`node/keptpasswords.go`). One replica that has its file is enough, since it tells the others.
After a reboot of every machine each user still needs one run. `KeepAlive` gives up after a TTL without an answer, so the reboot itself has then ended all but long leases.

**Test.** `steadyhand.TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt` fails without the exchange, and its last step without the file. Two in package `uses` cover clocks and full tables.
