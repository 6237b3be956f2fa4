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

## An independent attempt to break it

It found nothing. The test above had not been run without the fix when that was written. With the refusal taken out, it fails in all six cases. These were on real processes, one run each:

| The replica that is asked | Result |
|---|---|
| A leader, a follower or a learner, paused during 50 writes and asked as it wakes | All 12 backups had the last write. |
| A leader that is cut off, and whose successor has written | Refused, and whole after the heal (`steadyhand.TestADeposedLeaderGivesNoBackupThatLacksItsSuccessorsWrite`). |
| A follower that stays behind for longer than one check | It waits, and gives a whole one (`TestAReplicaThatLagsGivesABackupOnceItHasCaughtUp`). |
| A learner whose voters are all dead | Refused. |
| An emptied replica amid a copy | `Unavailable`, even to a caller that accepts a stale one. |
| One that saves each second, and is paused five times under writes | Each of 5 files had every write from before the time in its name. |
