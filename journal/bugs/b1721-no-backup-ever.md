# B1721: restarts could hide for ever that a replica had no backup

**Found by** an independent attempt to break [B1506](b1506-backups-fail-unseen.md)'s fix, which had accepted it as a delay.

**How it showed.** A replica with `--backup-dir` and no backup yet was killed and restarted. It saved none in the two minutes that the test waited, since its turn was far off.

**Cause.** A start made up a missed turn only if it found an older file. Turns go by the time of day, so a machine that is off each night is down at every daily turn.
It would never try, and so never fail. Nor would a failure be seen in a replica that dies in each backup. Those two were reasoned, and not staged.

**Fix.** A replica that finds no backup of its history saves one as soon as it serves, unless its data folder was empty when it started.

| Not built | Why |
|---|---|
| The same with an empty data folder | Nothing has been forgotten yet. And a cluster that is founded again by mistake would at once make the folder's newest file an empty one. |
| A note of the next turn in the data folder | It is one more file that can fail, to spare one backup. |

**Cost.** One more backup at each restart, if a job moves every file out of the folder. By reading, the first start on a folder that `init` or a restore has made saves one too. It is background work.

**Test.** `steadyhand.TestARestartedReplicaThatHasNoBackupSavesOneAtOnce` failed before the fix.
