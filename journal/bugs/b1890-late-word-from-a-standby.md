# B1890: a standby's late report let former voters elect a leader, and lose a write

**Found by** an independent check, which compared `model/swaps.pml` with the code. No release had it.

**How it showed.** D takes the vote of B, among A, B and C. C logs the promotion and hears no more, and its link from D stalls. The swap ends,
and A and D acknowledge a write. A and B return with old disks, cut off from D, which the guarantees allow. C rightly waits for D.
Then the stalled link delivers reports from before the swap. C takes them for D's word that nothing has happened, is elected, and commits over the write.
On real processes, clients then saw two different writes at one revision: see [the check](../check-of-standbys.md).

**Cause.** In the model a standby that is heard says what it knows at the election. In the code it said what it had known when the report left,
and a report counted for 300 ms from its *arrival*. All that is sure of a report is that it is later than the start of the process that takes it.
Only C had the promotion in its log, so only C asked, and C had not restarted. The same kind of fault was in two more places, which were read and not reproduced among replicas:

- The wait for half of the standbys was safe only if a voter that had lost its disk asked too. One whose roster named no standbys asked nobody.
- A standby that had logged the demotion, and applied neither step, vouched for the old roster for as long as it believed in a leader.

**Fix.** Every voter waits for the standby of a swap that its roster shows as under way, and checks that again as it votes. Where there are standbys, no
voter goes on while another has an older roster. So the voter that started last has word from after the last disk was lost. A standby's own doubt no longer depends on having a leader.

**Other ways.** A challenge that the standby must echo would bind its word to one campaign, but needs a new message and a round trip. Trusting no word at all
would make every power cut amid a swap need an operator.

**Cost.** An election that takes every voter now waits for the standby from the intent on, and not only from the promotion. That is up to 10 s of each swap whose standby dies.
The guarantees already said that it does.

**Tests.** `sim.TestAStandbysLateReportElectsNoFormerVoters` fails without the fix, with two entries committed at one index. `rejoin.TestEveryVoterNeedsItsOwnWordFromTheStandbyOfASwap`
and `rejoin.TestAStandbyWithTwoChangesToApplyDoubtsEvenWithALeader` have the other two.
