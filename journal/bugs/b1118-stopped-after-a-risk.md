# B1118 to B1120: a healthy majority stayed stopped around an `accept-risk` (B1120 is open)

**Found by** an independent test of restarts and `accept-risk`, on real processes.

## B1118: an emptied voter asked only a learner that could not donate

**How it showed.** The risk was accepted beside a learner, and a leader was elected. The emptied voter never caught up, so nothing committed. The fix for B925 had brought this.

**Cause.** Nobody was confirmed, so no donor was suitable. Among the rest, the choice moved on twice after each refusal, and so came back to the learner.

**Fix.** A peer that was unable is the last resort for a second. On real processes 20 rounds of 20 then served, where the first or second had stuck.

**An independent attempt to break it** repeated the case on real processes, and found that the fix holds.

**Test.** `catchup.TestTheLeaderIsAskedWhenTheOtherLastResortsAreUnable`.

## B1119: a reboot beside a full disk had no stated way out

**How it showed.** Of three, one had a full disk, and another rebooted. Writes stopped, which is the stated price of a reboot. But `status` named no cause, and `accept-risk` said that the cluster was not waiting.

**Fix.** The rebooted replica now names the disk, and says to mend it, or to stop its replica and accept the risk. That step stays on purpose: like a member that is starting, the full one runs, and may have the only copy of a write.

**An independent attempt to break it** repeated the case on real processes, and got the new advice.

**Test.** `sim.TestARebootBesideAHungDiskNamesTheWayOut`.

## B1120: a member that missed the risk cannot complete a majority

**How it shows.** One of three is down during an `accept-risk`. Another dies before it returns. It has its disk and its record, but the two wait for the third, or for a second `accept-risk`.

**Cause.** The election's floor holds for everyone, and a record counts for only one era. Neither tells this member from one that took part with another folder, which must not resume ([B1113](b1113-abandoned-history-resumes.md)).

No fix has been tried. **Left to try:** the first entry of such an election [now names its electors](b1117-two-runs-two-majorities.md), so a witness that has it could allow the claim of a member that has no floor in this era. That loosens a rule of safety, so it needs the model first.

**Test.** `sim.TestAMemberThatMissedAnAcceptedRiskCanCompleteAMajority`, which is expected to fail.
