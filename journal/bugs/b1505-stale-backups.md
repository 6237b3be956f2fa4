# B1505: a cut-off replica gave `etcdctl` a backup that lacked acknowledged writes

**Found by** a review of what the manual admits, and staged on three real replicas.

**How it showed.** One replica was cut off, and the others acknowledged a put. `etcdctl snapshot save` at the first exited with 0. A cluster that was restored from the file lacked the key. etcd does the same.

**Cause.** The replica knew. It marked the file as stale, and left the refusal to its caller. Only `steadyhand snapshot save` reads that mark, so a nightly job could replace every good backup with stale ones.

**Fix.** The replica refuses, unless the call has the metadata `steadyhand-allow-stale: true`. gRPC and JSON share that handler, and the schedule uses the same check. A relay gives no backup at all.

| Option | Verdict |
|---|---|
| Refuse with `Unavailable` | etcd's Go client repeats a Snapshot on that code without limit, so by reading `etcdctl` would hang, and a job would report nothing. The code is `FailedPrecondition`. |
| Refuse whenever the old check of 3 s fails | A replica that is only slow would fail a call that it can answer rightly. So the check is repeated for as long as the replica has a leader and a majority. |
| Have a peer send the backup | A cut-off replica has no peer to ask. |
| A flag of the server | The choice is for one backup in a disaster, and to restart a survivor would lose the chance. |

**Cost.** This is a call that fails where etcd's would succeed, so promise 8 names it. `--allow-stale` of `dd9a6d4a` does not send the metadata, so it is refused by a newer replica.

**Test.** `steadyhand.TestAReplicaWithoutAQuorumGivesABackupOnlyToACallerThatAcceptsAStaleOne` tries gRPC, etcd's client and JSON, with users and without, and fails without the fix.
