# B146: `--skip-command` still undid later writes, in three ways

**Found by** an independent test of the fix of [B16](b16-skip-later-writes.md).

**How it showed.** Each time the command had run, and the replicas started with no refusal.

1. A grant of the root role was skipped. That user's later deletion of another was denied on replay, and the deleted user logged in.
2. One skip had `:regardless`. A later transaction that compared the key of another, earlier skip took its other branch.
3. A command was skipped, the cluster served, and then an earlier command was skipped too. A transaction in between, on the earlier one's key, took its other branch.

**Cause.** (1) The checks listed the ways in which a skip can do harm, and let all others pass. (2) They were kept for all skips together.
(3) An entry named only its leader's latest skip, which was taken to mean that the leader had made all earlier ones.

**Fix.** `store/replay.go` follows each skip by itself. (1) The skip of a command that had run is refused unless later writes are shown not to need it. For anything but a write of keys, that is shown only of
renewals that still work. (2) `:regardless` excuses its own skip, and revisions that shift after it. Another skip still answers for its keys and for its own revision.
(3) Each entry lists every skip that its leader had made or been told of. A leader that is copying state may know none, and the previous list then stands.

Of the same kind: entries beyond the commit index on the disk, which may have been acknowledged, were only partly checked, and a skip among them not at all. A replica now applies them on trial, and loads its folder again.
And a skipped write of keys is refused if a later write now fails for room, cost or permission, or may delete those keys at a revision that no leader has logged.

A digest of every command's outcome in the log was considered. The last writes before a crash would have none, so these checks would be needed as well.

**Limits.** [B207](b207-skip-race.md) found a further hole. A leader's progress is logged by its next entry. If every replica stops before that, the log is the same whether the command ran or killed them, so no check can tell, and the revisions of those last entries cannot be compared.
Entries from older programs name only the latest skip, and are read as before.

**Cost.** Refusals are cautious: after the skip of a grant, a compaction or an alarm that had run, even an unrelated put now needs `:regardless`. A start with a skip still to replay may load the folder twice.
Once a cluster has skipped a command, each entry is about 12 bytes longer for it.

**Test.** `store.TestASkipOfAChangeOfUsersIsRefusedIfWritesFollowed`, `TestRegardlessExcusesOnlyItsOwnSkip`, `TestASkipOfAnEarlierCommandAtALaterStartIsChecked`, `TestASkipIsRefusedOnlyIfALaterWriteMayNeedIt`,
`TestRevisionsThatOneSkipGivesUpAreNotBlamedOnAnother`, `TestALeaderThatHasNotReachedASkipOrIsCopyingStateCountsAsRepaired` and `node.TestASkipBeyondTheCommitIndexIsChecked`. All fail without the fix.
The third now writes its leader's skips in the new field. The store's tests used to hand their last entry to the check unapplied, and now apply it, as a replica does.
