# B1506: scheduled backups failed while `status` said healthy, and a URL was taken for a folder

**Found by** a model that tried the product as a new user would.

**How it showed.** The folder of `--backup-dir` was replaced by a file. The log had an error each minute, but `status` exited with 0, and no metric or alert rule mentioned backups.
`--backup-dir s3://bk/sched` logged "backup saved", into a local folder named `s3:`.

**Cause.** The schedule told only the log. The manual left it to the operator to alert on the age of the newest file.

**Fix.** `snapshot.Health` follows the schedule. Its verdict joins the replica's troubles, which `status` and the console already show, and is a metric with an alert rule.

| A backup goes missing because | It is seen |
|---|---|
| an attempt fails, the folder cannot be prepared, or old files cannot be removed | at once, until an attempt succeeds |
| the folder hangs, so that no attempt ever ends | after 10 s with no write. The verdict is worked out by whoever asks, and touches no file. |
| it is too slow for its interval | once the next turn has come |
| the replica was down at its turn, or restarts after each failure | at its start, from the newest file's name. It then makes the backup up, so a lasting failure shows again at once. |

A URL is refused by `serve` before it touches the data folder, and by every `snapshot` command. A path with a mere colon, such as a time of day, is still a path.

| Not built | Why |
|---|---|
| Only a timestamp, and a rule on its age | The rule needs each replica's interval, and with daily backups would fire a day late. The timestamp is there too. |
| A backup at every first start | After a restore every replica would save at once, while the clients reconnect. So at first a replica with no backup waited for its turn, which was [B1721](b1721-no-backup-ever.md). Now only one with an empty data folder does. |
| Uploads to object stores | That is an archiver's job. |

**Cost.** `status` fails while backups do, and so holds up an upgrade that waits for it. After an outage that cost a backup, that lasts up to a minute.

**Tests.** `steadyhand.TestStatusAndMetricsSayThatScheduledBackupsFail`, `TestAReplicaMakesUpTheBackupThatItMissed`, `TestAURLIsRefusedWhereverABackupsPathIsExpected` and `node.TestAHungBackupIsReported` fail without the fix.
`snapshot.TestHealthNamesEachWayInWhichBackupsGoMissing` checks the limits, and `monitoring/alerts_test.yml` the rule.

## An independent attempt to break it

The four tests had not been run without the fix when that was written. They have been since, on a build with the verdict, the making up and the check for URLs taken out. All four failed, each for its own reason.

On three real replicas, `status` with only another replica's endpoint reported the one whose folder had become a file. The one find was [B1721](b1721-no-backup-ever.md).
`snapshot save -` had the fault of a URL, and made a local file of that name. It now writes to standard output (`steadyhand.TestABackupNamedByADashGoesToStandardOutput`).
