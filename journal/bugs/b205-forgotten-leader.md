# B205: a forgotten leader undid a second restore

**Found by** an independent test of restores.

**How it showed.** One file was restored again on two of three members, under the same token. The third led the first restore's cluster, and had been paused, or had not yet stepped down.
The cluster went on with the first restore's data. It should have waited for an operator, as it did if the third was a follower.

**Cause.** A member that is not confirmed fetches entries whenever a peer says that it leads. The restored members took that leader's entries and term, so at the next election they no longer looked restored.

**Fix.** A member that has just been restored fetches nothing until it hears a majority that is admitted or confirmed. Without one the leader could not confirm it anyway, and soon steps down.
The election then sees the restore, and waits. Fetching was the only way in: such a member ignores appends, and gives its vote only in a unanimous election.

**Cost.** A restored member that joins a working cluster late must hear a majority, directly or by a detour, and not just the leader.

**Test.** `sim.TestAForgottenLeaderDoesNotUndoASecondRestore`, with three members and with five, which fails without the fix. It also has a restored minority rejoin unasked.
