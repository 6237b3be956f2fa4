# B157: removing the member that carried a detour cost the quorum

**Found by** an independent test of the core, with lasting faults and changes of members.

**How it showed.** Of three voters, two had no link and the third carried their messages. Its removal was accepted, and no write completed until the link was mended.

**Cause.** A member counted for the quorum if it acknowledged an entry, by whatever way.

**Fix.** A removal is refused unless some working voter would still reach a quorum of working voters, directly or by way of a member that stays. The links are known from
every member's report of whom it does not hear. The same rule covers the removal of a leader or a learner that carries the detour, and the move of such a member.

**Later.** A link that was lossy or flapped could count as whole: [B224](b224-remove-lossy-detour.md).

**Cost.** The removal of a learner, which was never refused, now is if the voters need it to reach each other.

**Test.** `sim.TestAMemberThatCarriesANeededDetourIsNotRemoved`, for a follower, the leader and a learner. `sim.TestAnEndOfABrokenLinkCanBeRemoved` and `members.TestAMemberThatCarriesANeededDetourIsNotMoved`.
