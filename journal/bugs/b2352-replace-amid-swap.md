# B2352: `member replace` removed a standby that had just become a voter

**Found by** an independent test of swaps, on real processes.

**How it showed.** An operator replaced a standby while it was taking a dead voter's vote. The command waited for the swap, removed what was by then a voter, and exited with 0. The new machine had not started, so two voters were left.

**Cause.** The command decided from its first reading that the member had no vote to pass on. Nothing tied the removal to that reading.

**Fix.** A removal can say whether its caller saw the member with a vote, and the leader refuses it if that has changed. `member remove` and `member replace` both say so. After such a refusal, `member replace` reads the members again and goes on by the new role, so it waits for the new member's vote.
To read again before the removal would only have made the gap smaller.

**Cost.** None. The leader's decision is what is logged, so no cluster version is needed. A leader of release 0.6.0 ignores the condition, and `etcdctl` sends none.

**Tests.** `steadyhand.TestReplacingAStandbyWaitsForTheNewMemberIfTheStandbyHasGainedAVote` and `members.TestARemovalHoldsOnlyForTheRoleThatWasSeen`.
