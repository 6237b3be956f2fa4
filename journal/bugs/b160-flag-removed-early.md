# B160: a replica whose skip was removed too early could run the command after all

**Found by** reading the code while mending [B146](b146-skip-unchecked.md).

**How it showed.** Three replicas skipped a put, and served a transaction that compared its key. The flag was removed before a checkpoint, the put did not kill, and they started with no refusal.
Later writes were replayed on an effect that they had never seen. If every replica does so, they all agree, and no hash shows it.

**Cause.** A replica without the flag took no notice of the skips in its log.

**Fix.** It refuses to start if it has just run a command that the latest leader in its log had skipped.

**Cost.** None. Skips that only older programs have logged are not noticed.

**Test.** `store.TestAReplicaThatRunsWhatTheClusterSkippedIsRefused`, which fails without the fix.
