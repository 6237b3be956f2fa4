# B1118 to B1120: a healthy majority stayed stopped around an `accept-risk`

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

## B1120: a member that missed the risk could not complete a majority

**How it showed.** One of three was down during an `accept-risk`. Another died before it returned. It had its disk and its record, but the two waited for the third, or for a second `accept-risk`.

**Cause.** The election's floor held for everyone, and a record counted for only one era.

**Fix.** Such an election sets floors only for those present, if enough of them remember the earlier floors: one of three members, or two of five. A member that merely hears of the new era suspends its claim.
It claims again once a peer of that era has shown it all the floors. Those refute the electors' old records, so [B1113](b1113-abandoned-history-resumes.md) stays closed. With a voter of `cae2f07e` the floor is still for everyone.

**Cost.** A member that missed the risk is named in a rejoin entry only once it has fetched an entry of the new era.

**The waits that are left are needed.** Take a member X with records on two machines, the second of them current. A quorum of the others let the second run in, and only they know of it. If they have all rebooted, nobody does.
X then has the same messages on either machine, and a disk that agrees with its record, so no rule can tell the two apart.

- **X missed an `accept-risk` after such a power cut.** If it may resume on one machine, it may on the other. With the members A and B, it commits writes with A on the second, and later elects B on the first, and those writes are lost.
  The model finds this as `BUG_MISSING_ARE_ALWAYS_SPARED`. Among five, two reboots are enough, since the third who knew may be the other missing member. The rule does not ask whether that one has returned too.
- **X voted in an election that took every member, and restarts before it has caught up.** That election is held only if no quorum can vouch for the floors, so X may be on the first machine, with an old disk. Promise 5 has it catch up before it votes.

**Tests.** `sim.TestAMemberThatMissedAnAcceptedRiskCanCompleteAMajority`, `sim.TestOnlyOneRecordOfAMemberThatMissedARiskResumes` and `model.TestOnlyACurrentRecordResumesAfterAMissedRisk`.

## B1249 and B1250: a fault during the risk

B1250 was later fixed with [B2350](b2350-risk-spent-too-soon.md).

**Found by** an independent attempt to break B1120's fix, on real processes. The fix held with three and five members, and 103 accepted risks lost no acknowledged write. Both waits are older than it, and no fix has been tried.

| Bug | How it shows | Cause, by reading | Left to try |
|---|---|---|---|
| B1249 | A member dies during a risk, and a second succeeds without it. Its record then does not count. | The failed campaign gave it a floor, though it never voted, and the next era keeps that. | Only it can know that it never voted, so its record would have to name the run that was asked. |
| B1250 | A voter is silent just after the election, and the cluster stays stopped. | The win spends the operator's word, before anybody is confirmed. | Spend it at the first commit. But its holder may miss that, and a second election on the same word could then lose newer writes. |

Another way for B1249, also not built: only the candidate can have won its term, so if the same process stands again, it can tell the voters that the first campaign's floors are void. Each voter would have to keep the floors that those replaced. Floors would then no longer only rise, which the models assume.

**Test.** `sim.TestAFailedRiskSpoilsNoRecordOfAMemberThatNeverVoted`, which is expected to fail.
