# B1521: any backup was enough to make root's token for the live cluster

**Found by** comparing the tokens with etcd's, which are random, so that its snapshots give away only bcrypt hashes.

**Cause.** A token's key came from the password's hash, its stamp and the history's name. Every backup holds all three, and the manual says to copy backups off the machine.
`TestNoTokenCanBeMadeFromABackup` makes such a token, which the cluster took.

**Fix.** From cluster version 4, the key is mixed with 32 random bytes, `auth.Secret`.

- A leader adds a secret to its entries while the state has none, and the first that is applied stays. So the entry that finalizes brings it, as does the first of a new or restored cluster, before any replica serves.
- Checkpoints and copies of the state carry it at the very end of their final chunk. `snapshot.Writer` blanks it there. Every backup is written by that type, whether it is asked for, scheduled or salvaged,
  so a new kind of backup cannot forget. An export to etcd is made from a backup. The state's hash leaves the secret out, so a backup's still matches.
- Receipts are sealed with it too, or a backup would revive an expired token.

**Whatever copies the log off the machine must drop `Entry.token_secret`.**

**Options.** A command that the first login sends would leave a restored cluster open until then, or else refuse logins without a quorum, which `accept-risk` needs.
A flag on the export was rejected because unfinished exports are shared by their position, so a backup could have gone on with a checkpoint's.
A key file for each replica, as for JWTs, would be one more thing to distribute, and no fix by default.

**Why simple tokens do not survive the finalize.** An old token is a function of a backup and of an expiry, which is rounded to 75 s. So whoever has a backup can make the very bytes that a client holds,
and no rule can take one and refuse the other. A token in use lasts for ever, so a period of grace would only put off the same moment. Go clients with a password log in again, with their watches and leases intact.
A call of Lock or Campaign that is waiting at that moment is refused as after a change of password.

JWTs do survive, since their signature is not in the backup: the token inside one has no secret. A JWT that had expired by a minute after the finalize keeps its old receipts, for their usual day at most, so that no lease is lost.

**Tests.** `steadyhand.TestNoTokenCanBeMadeFromABackup`, `steadyhand.TestTheFinalizeVoidsTheTokensOfBackupsAndClientsLogInAgainUnnoticed` and `store.TestTheSecretComesWithVersionFourAndIsInEveryExportButABackup`.
The simulator gives each offer another secret. After every step it requires that a replica seals root's token as the committed log does, and that no committed state at version 4 lacks a secret.
Its 400 seeds with users, 400 with upgrades and 600 plain ones pass. With a wrong secret planted in the import of a state, the first two seeds with users fail.

## An independent attempt to break it

**The finalize under load.** Three real replicas were rolled from `dd9a6d4a`, finalized and restarted in turn. Seventy-two clients with a password each held a lease of 10 s and a watch, and put ten times a second for 30 s.
They were etcd's Go client, this one and that of `dd9a6d4a`, each directly, through a new relay and through an old one. With simple tokens, and again with JWTs of 6 s, no put of about 20,000 failed, no event was missed or repeated, and no lease or watch ended.
The slowest put with its event took 254 and 456 ms, on a very busy machine. A login just after the finalize took 7 ms, so it needed no bcrypt: the replicas' digests of right passwords do not depend on the secret.

**B1713: Python's `etcd3` 0.12 never logs in again.** Its watch ended at the finalize, and every later call and renewal was refused, although the changelog said that clients with a password recover by themselves.
A new client could renew a lease from before the finalize, and so could a JSON client after a new login. The changelog now gives that step.
No fix was made. By the argument above, only something beside the token's bytes can tell its owner, such as a connection that showed it before the finalize.
Every replica and relay would have to translate such a connection's tokens for as long as it lasts, and the client would fail all the same at its next reconnection, at a moment that no operator had chosen.

**The secret.** One token worked at all three replicas after the finalize, after one was emptied and caught up, and after all were killed. `accept-risk` voided it, and a new one worked at all three.
The secret's bytes were found in the logs, and not in the files of `etcdctl snapshot save`, `snapshot save` with and without a quorum, `snapshot salvage` or `snapshot export`. Scheduled backups were only read to use the same writer.
