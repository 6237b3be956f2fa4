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
and no rule can take one and refuse the other. A token in use lasts for ever, so a period of grace would only put off the same moment. Clients with a password log in again, with their watches and leases intact.
A call of Lock or Campaign that is waiting at that moment is refused as after a change of password.

JWTs do survive, since their signature is not in the backup: the token inside one has no secret. A JWT that had expired by a minute after the finalize keeps its old receipts, for their usual day at most, so that no lease is lost.

**Tests.** `steadyhand.TestNoTokenCanBeMadeFromABackup`, `steadyhand.TestTheFinalizeVoidsTheTokensOfBackupsAndClientsLogInAgainUnnoticed` and `store.TestTheSecretComesWithVersionFourAndIsInEveryExportButABackup`.
The simulator's replicas are given no secret, so its seeds do not cover this.
