# B207: skipping the winner of a race gave its key to the loser

**Found by** an independent test of the fix for [B146](b146-skip-unchecked.md). `93a7a42` does the same.

**How it showed.** Two transactions that create one key were in flight together. After a restart with the winner skipped, without `:revision`, the key was the loser's. Nothing was refused.

**Cause.** Without `:revision`, equal revisions were taken to show that the command had changed nothing. But the loser took the very revision that the winner gave up, before any leader had logged one.

**Fix.** Equal totals no longer count as proof. A write of keys that had run, and that others followed, is skipped without `:revision` only if *nothing* took a revision until a leader next logged its progress.
That shows that it changed no key, however the commands were divided among batches and entries.

The same mistake was in the check of `:revision`: two deletes, one gaining a revision and one losing it, cancelled out. A leader's revision now vouches for only one uncertain write at a time, and one that it has not vouched for is refused.
Uncertain are writes that delete or read the command's keys or a past revision, those that may have been refused because of it (near the quota, on its lease, or costly), and expiries.
A costly command later in the same entry is always refused, since the two shared a ration. So is a write that uses `api.UnchangedSince`, which depends on how far the history is trimmed.

**Limits.** B146's stands: if no leader logged anything after running the command, only the operator knows that it ran. With `:revision`, the ways in which a write can depend on another are listed by hand.
A later put of the same key keeps its value and revision, but not its version, and perhaps not its create revision.

**Cost.** More cautious refusals. On a busy cluster, a transaction that had run and changed nothing now needs `:regardless`. A command that killed every replica from the first is skipped as before.

**Test.** `store.TestASkipIsRefusedIfLaterWritesMayMakeUpForIt` (five cases, each in one batch, one entry and several) and `TestASkipIsRefusedIfItsKeysLeaseMayHaveExpiredUnseen`, which fail without the fix. `TestACommandThatTookNoRevisionIsSkippedPlainly`.
