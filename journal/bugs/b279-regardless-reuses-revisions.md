# B279: a skip with `:regardless` gave out revisions again, and watchers missed those writes

**Found by** the independent test behind [B268](b268-skip-spares-watch.md), with no compaction.

**How it showed.** A watch had seen a put at revision 2. The replicas skipped that put with `:regardless`, and a new put got revision 2. The watch resumed at 3, with no error, and never saw it.
With `:revision:regardless` the same happened if a later swap had rested on the put: it now failed, and a new put got the swap's revision.

**Cause.** `:regardless` turned off every check of its skip, also that of [B235](b235-skip-reuses-revision.md). Nothing could use up the revisions of later writes that now change nothing.

**Fix.** Such a skip is refused, unless the cluster has already served under it, and the message says what to give.
A command that took a revision needs `:revision`. If the replay still ends short, it needs `:regardless:advance`: at each entry from before the repair, the revision then rises to the one that its leader logged.
On three replicas, the watch now sees every new put in both cases.

The rule hangs on a new word, and not on a new edition of the rules, which would have ended rolling upgrades. The old flags replay as they did, and an older program refuses the word.

**What remains.** Revisions are known only as far as a leader had logged them, as for any skip. Nothing tells a watcher that a write was undone or went another way, which is what `:regardless` accepts.
`:advance` is not part of the state. That caused [B292](b292-changed-words-lose-writes.md) and [B293](b293-lagging-replica-lacks-word.md).

**Cost.** Up to two more starts. A start with `:regardless` may now load its folder twice.

**Test.** `store.TestRegardlessDoesNotHandASkipsRevisionToTheNextWrite` and `TestAWriteThatASkipUndoesDoesNotHandItsRevisionToTheNext`. Two tests required such skips to pass:
`TestASkipKeepsLaterWritesOrIsRefused` now gives `:advance`, and in `TestRevisionsThatOneSkipGivesUpAreNotBlamedOnAnother` the cluster has served under the skip with `:regardless`.
