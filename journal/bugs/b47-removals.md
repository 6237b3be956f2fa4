# B47: the last voter is stranded, and a newcomer keeps a removed ID

**Found by** an independent test of leads from a reading of the code.

**How it showed.** The leader of two removed itself, answered and was switched off. The other waited for it for good. Separately, a newcomer at a removed
member's address was first called by a member that had missed the change. It took the removed ID, and never served, even after a restart.

**Cause.** Only the leaver knew that its removal was committed. And the newcomer's folder kept whichever ID it was first told.

**Fix.** The leader of two never removes itself. It hands over, and the one who stays does the removing. A newcomer that learns that its ID has been
removed, while it holds no entry and no state and another member has its address, erases its empty log and identity, and joins again.
Under another name it no longer takes the ID at all ([B6](b06-other-cluster.md)).

**Cost.** The removal of the leader of two waits while the other is unfit to lead. At first it also failed if the other was distant ([B114](b114-far-leader-of-two.md)).

**Test.** `sim.TestTheLastVoterServesThoughTheLeaderGoesOffAtItsRemoval` and `TestANewcomerGivesUpTheIDOfARemovedMember`.
