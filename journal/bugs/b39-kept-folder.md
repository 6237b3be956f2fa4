# B39: one kept folder blocks a restored majority

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three members were restored under a new token, and the third kept the old cluster's folder. It refused to start, and the two waited for it.

**Cause.** A restored cluster's first election takes every member but those that have lately answered a probe with another history. One that exits answers nothing.

**Fix.** A founder whose folder is another cluster's now stays up for as long as restored members call it. It leaves the folder alone, serves nothing, says why, and
answers their probes with a history that conflicts. If none calls within 2 s it exits as before, and then counts as absent until it is started again. The others cannot simply go on without a
silent member: it may hold the only copy of a write, if one of their own disks has gone back to the restore.

Of the same kind: a member that voted in the first election, but got no entry, looked newly restored. If another's disk went back to the restore, the cluster waited for `accept-risk`.
Its vote alone could not count, since that may have been cast after a second restore of the same file, and a forgotten member's history would then replace the restore unasked.
So a restored cluster's first term is now drawn from one of 2^19 blocks. A member whose term is in the block of another's log has voted in that founding, and merely lags.

A folder that records no token, as earlier versions wrote it, was not recognised with `existing` ([B116](b116-kept-old-folder.md)).

**Cost.** The refusal of another cluster's folder comes 2 s later, unless the flags name one member. A restored cluster's terms have up to twelve digits. One that an earlier version founded still waits as before.

**Test.** `TestARestoredMajorityGoesOnBesideAKeptFolder`. `sim.TestAVoterWithoutEntriesDoesNotPassForNewlyRestored`, which fails without the random term, and
`sim.TestVotesAfterASecondRestoreDoNotLetTheFirstReplaceIt`, which fails if any vote counts. `sim.TestALateMessageFromAWrongRestoreExcusesNoVoter` ended in that very wait, and
required `accept-risk`. It now requires the write to come back without an operator.
