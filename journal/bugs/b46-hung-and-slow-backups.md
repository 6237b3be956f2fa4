# B46: a hung backup folder, and a slow backup, were waited for without limit

**Found by** an independent test of what this journal had admitted.

**How it showed.** With `--backup-dir` on a mount that hangs, a replica could neither start nor stop. And a backup of 20 MB, read at 2 MB/s beside 3 MB/s of writes, had sent 140 MB when it was stopped.

**Cause.** The start checked the folder, and the stop waited for the goroutine that writes to it. And a backup follows the writes until it reaches the present, which a slow reader never lets it do.

**Fix.** A start and a stop wait two seconds for the folder, log an error and go on. Backups begin when it answers.

A backup that has sent half again as much as the state is not gaining. The rest of it then goes to a nameless file in the data folder, at the replica's own pace, and the reader takes it from there (`node/spool.go`).
No record is pinned in memory. If the disk cannot spare the room, the backup goes on directly, and fails with the reason at eight times the state.

**Cost.** Such a backup is up to about three times the state, and uses about the state's size on the disk until it ends.

**Test.** `node.TestAHungBackupFolderKeepsNoReplicaFromStartingOrStopping`, and `TestABackupEndsThoughItsReaderIsSlowerThanTheWrites` in `cmd/steadyhand`.
