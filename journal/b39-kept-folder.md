# B39: one kept folder blocks a restored majority

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three members were restored under a new token, and the third kept the old cluster's folder. It refused to start, and the two waited for it.

**Cause.** A restored cluster's first election takes every member but those that have lately answered a probe with another history. One that exits answers nothing.

**Fix.** A founder whose folder is another cluster's now stays up for as long as restored members call it. It leaves the folder alone, serves nothing, says why, and
answers their probes with a history that conflicts. If none calls within 2 s it exits as before, and then counts as absent until it is started again. The others cannot simply go on without a
silent member: it may hold the only copy of a write, if one of their own disks has gone back to the restore.

**Still open.** A member that voted in the first election, but got no entry, looks newly restored. If another's disk goes back to the restore, the
cluster waits for `accept-risk`, which then loses nothing. Counting a member with a later term as started would end that wait. But its vote may have been in a second restore's election, and a
forgotten member's history would then replace the restore unasked. Telling the two apart needs the candidate's run to be kept with the vote, in the log's format.

A folder that records no token, as earlier versions wrote it, was not recognised with `existing` ([B116](b116-kept-old-folder.md)).

**Cost.** The refusal of another cluster's folder comes 2 s later, unless the flags name one member.

**Test.** `TestARestoredMajorityGoesOnBesideAKeptFolder`. `sim.TestAVoterWithoutEntriesDoesNotPassForNewlyRestored` is expected to fail.
