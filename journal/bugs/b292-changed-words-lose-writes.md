# B292: changing a skip's words after a repair lost acknowledged writes

**Found by** an independent test of the fix for [B279](b279-regardless-reuses-revisions.md), which brought `:advance`. With `:revision` the bug is older.

**How it showed.** The cluster was repaired with `:revision:regardless:advance`, and acknowledged a put and five swaps. Restarted without `:advance`, all three replicas served the value from before the swaps.
So they did when `:advance` was added, when `:revision` was dropped, and after going back to `a21ef85`.

**Cause.** The words change revisions, so swaps that compare those fail in the replay. A skip that the cluster had served under was excused from every check.

**Fix.** A replica refuses to start if, under the same skips, any entry ended at another revision for a leader than it does here. Later agreement does not excuse that, as swaps that fail can cancel the difference.
A log that was served with several choices of words may fit none, so `:unchecked` turns the check off.
A leader with `:advance` also lists position 0 of that entry among its skips. `a21ef85` takes that for a skip that it has not made, and refuses to replay the entry.

An independent test then dropped `:revision` and kept `:advance`, which made up the revision, so that the totals agreed and a swap was still lost. That is refused too (`TestAdvanceDoesNotHideThatRevisionWasDropped`).

**What remains.** By reading: `a21ef85` does not refuse if its checkpoint lies between the skip and the repair, and still lets `:revision` change. Skips that were logged only in the older way, by their entry, are not compared.

**Cost.** One more word, and one more place in each entry while the leader has `:advance`.

**Test.** `store.TestASkipsWordsCannotChangeOnceTheClusterHasServed`.

**Still open,** by a last independent test. One skip's `:advance` hides that *another's* `:revision` was dropped, and a swap was lost in 3 runs of 3: `TestOneSkipsAdvanceDoesNotHideAnothersDroppedRevision` is expected to fail.
And the check for one skip wrongly refuses two with `:advance`, if the first one's shortfall partly recovers. `:unchecked` starts them, and that has no test. A wider check would widen that refusal, so none was made.

**Closed** by deleting `--skip-command`, with its tests, in favour of [an offline salvage](../offline-salvage.md).
