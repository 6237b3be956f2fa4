# B2473: replacing a standby by a learner added a voter

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace STANDBY LEARNER` turned three voters and a standby into four voters, and exited with 0. It said that the standby had "become a standby meanwhile". Replacing a plain learner added a voter too.

**Cause.** The command promoted the new member unless both were standbys.

**Fix.** It waits for a vote only if the old member has one, and refuses two cases before anything changes. A learner cannot replace a standby, since no change of the roster makes a learner a standby.
Nor is a learner replaced. Adding another learner first was tried, and meets the limit on learners. The list of members also does not say whether the old one was due for promotion.

**Cost.** A learner takes `member remove` and `member add`, which the refusal says.

**Test.** `steadyhand.TestReplacingAMemberWithoutAVoteAddsNoVoter`, which failed without the fix.
