# B160: a replica whose skip was removed too early could run the command after all

**Found by** reading the code while mending [B146](b146-skip-unchecked.md).

**How it showed.** In a test of the store. A command was skipped and the cluster served. The flag was removed before a checkpoint, and this time the command did not kill.
Later writes were replayed on an effect that they had never seen. If every replica does so, they all agree, and no hash shows it.

**Cause.** A replica without the flag took no notice of the skips in its log.

**Fix.** It refuses to start if it has just run a command that the latest leader in its log had skipped.

**Cost.** None. Skips that only older programs have logged are not noticed.

**Test.** `store.TestAReplicaThatRunsWhatTheClusterSkippedIsRefused`, which fails without the fix.
