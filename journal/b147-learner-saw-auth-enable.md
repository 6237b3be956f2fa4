# B147: a learner blocks `accept-risk` if the voters missed `auth enable` (open)

**Found by** an independent test of the fix for [B111](b111-learner-blocks-accept-risk.md), which does not cover it. The bug is older than that fix.

**How it showed.** One voter of three was stopped during `auth enable`. Then another died, and the third lost its disk. `status` advised `accept-risk`, but with or without root's
password the voters said that they were not serving, and the learner that nobody was waiting for an operator. Stopping the learner did not help. Stopping it before the voters started did.

**Cause.** `LacksAuth` counts any peer that last reported newer users, even a learner or an absent one. So `RequireRoot` refuses before the rule of B111 is reached.

**Fix.** None yet, and none was tried. To refuse may be the safe choice, since such a voter would take anyone for root, but no message names the way out: stop the learner, and restart the voters.

**Cost.** None.

**Test.** `replica.TestALearnerThatAloneSawAuthEnabledDoesNotBlockAcceptingRisk` is expected to fail. It also checks the way out.
