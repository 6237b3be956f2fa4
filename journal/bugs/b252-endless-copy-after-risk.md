# B252: after `accept-risk`, a copy of the state could go on for ever

**Found by** an independent test of recovery.

**How it showed.** Of three members, one kept its folder, one was empty, and the risk was accepted without the third. That one returned while the empty one was copying.
The copy then began again 5,304 times in 20 s, and no write succeeded.

**Cause.** Nothing could be committed until the copy ended, so the returned member had applied as much as the leader, and was as good a donor. But its state was of the old era,
and a copy that holds such state starts again.

**Fix.** A replica that copies state asks no peer whose era is not the leader's (`givesOutdatedState`). Entries may come from any, as before.

**Cost.** None: what such a donor sent was always thrown away.

**Test.** `sim.TestACopyAfterAnAcceptedRiskEndsBesideAMemberOfTheOldEra`, which fails without the fix.
