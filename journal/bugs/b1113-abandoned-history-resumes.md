# B1113 to B1116: records and learners that were not heeded

**Found by** an independent test of restarts and `accept-risk`, on real processes. In each case an acknowledged write was then missing from a linearizable read. `cae2f07e` has all four.

## B1113: one old folder revived an abandoned history

**How it showed.** Of three, one was down, and another was started on a spare folder, with the risk accepted. Later that one was started on its first folder again. It resumed with the member that had been down, and every write since the risk was lost.

**Cause.** The first folder still agreed with its record. Floors refute such a record because the quorum that let in the later run shares another member with the one that resumes. An accepted risk's quorum may share only the member itself.
And a peer with a conflicting history was not heard at all, so the later one's presence did not help.

**Fix.** A restarted replica that hears of a conflicting history in a later era gives up its record's claim for good. A confirmed one does so on a quorum's word, since otherwise one forgotten member could stop a working cluster.
A member that goes on at a risk also removes the records that it left on its machine with other folders.

**Cost.** While a member of an abandoned history is running, whose era happens to be numbered higher, a restart beside it counts as a reboot.

**What no rule can do.** In one run, A and B die, and C, D and E restart with their records: they must resume. In the other, C has first run on another machine, and gone on with A and B at an operator's risk, unheard by D and E.
It then returns to the folder and the record that it left. The three have the same disks, records and messages in both. So the command's warning now says to empty such a folder. A record of another user, or in another `--runtime-dir`, is as far out of reach.

**An independent attempt to break it** found that the fix holds, but removed too much: in a cluster that had ever accepted a risk, a start on an empty folder by mistake cost the right folder its record.
To an empty run, any such roster seems to begin an era. Now a record of the roster's own era stays, since floors can refute that one. `steadyhand.TestAStartOnAWrongFolderLeavesTheRightOneItsRecord` fails without that.

**The proof was checked again** once [floors took effect as they are logged](b1121-second-run-gaps.md). It stands: that rule needs a quorum without C to log C's floor, and the risk is accepted because there is none.
But it covers only missing members that have heard nothing. One that stayed confirmed, and had heard of the later history from less than a quorum, still vouched for the old folder, and so did its next run (B1244).
Now it vouches for nobody, and stores no claim, once a peer has told of a history that went on from its own ([B1341](b1340-standing-that-falls.md) closed a lapse). That stops no working cluster.
`sim.TestOneWordOfALaterHistoryKeepsAWitnessFromRevivingItsOwn` fails without it.
An independent attempt to break that found that one word from a stray then kept a working cluster from ever resuming (B1247). So it holds only until this history commits a newer entry (`sim.TestAHistoryThatStillWorksForgetsAWordOfALaterOne`).
A first mend ignored the word beside any leader, and a second attempt showed that a paused leader then vouched again. A founder that went on alone gives no such word, since it took no other member along
(`sim.TestAWordOfALaterHistoryBindsALeaderUnlessItIsFromASoleFounder`).

**Tests.** `sim.TestAFolderLeftWithItsRecordRevivesNoAbandonedHistory` and `steadyhand.TestAFolderFromBeforeAnAcceptedRiskDoesNotResume`.

### A third attempt

Three things cannot all hold:

1. A majority whose processes were restarted goes on without the others.
2. An operator can let a bare majority go on, though its machines have no records.
3. The history that the operator abandoned never commits again.

Take A, B and C. In the first run, C dies, and A and B are killed and restarted. By 1, they commit. In the second, A and B are killed, C reboots, and B is started on another machine.
By 2, that B and C go on. C then dies, and A and the first machine's B are restarted. No message has reached those two machines in between, so they are in the same state as in the first run, and commit.
That breaks 3. The proof does not even need a restart: if A and B were only cut off, they were a working majority all along.

| Option | Why not |
|---|---|
| Let records expire, and have `accept-risk` outwait them | Safety would rest on a clock, and a suspended machine's stands still. A majority that is down for longer than that would also need every member, which gives up 1. |
| Have `accept-risk` refuse a member that has moved | A moved member with its disk looks like one that rebooted. A machine's ID could tell them apart, but containers have none, and a dead machine is the very reason for the command. It gives up 2. |
| Give the moved member a new ID in the new history | A and the old B never hear of it. |
| Have peers [remember how far a member got](b1631-restored-with-its-memory.md) | Only C heard the second B. |

A second reading (model-labelled) found no hole. It tried to have `accept-risk` shut the old B out first, but only a quorum that includes A or the old B could tell them anything, and the command exists for when there is none.

So it stays open, as it does with etcd's `--force-new-cluster`, and `sim.TestAFolderLeftOnAnotherMachineRevivesNoHistoryThatNobodyHeardAbandoned` shows it. Nothing is overwritten: when C returns it keeps its folder and says that the histories conflict.

## B1114: a sole voter served an abandoned folder beside the later history's record

A folder counted as gone back only if it had the record's history. One that parted from it at an `accept-risk` now does too, so to go back to it takes a second `accept-risk`, which makes the revision jump.

**An independent attempt to break it** found that the fix holds, and that the newest folder still serves when it returns to its first machine.

**Test.** `sim.TestASoleVotersAbandonedFolderWaitsBesideItsRecord`.

## B1115: two records did not speak for the very last write

Two disks of three lost their last write, and both records showed that. But only what a record knows to be committed was evidence, and it learns that up to 100 ms late.

**Fix.** A disk that has gone back counts as emptied while no voter present holds the end of the recorded log. To make that a doubt by itself was dropped: one old disk whose last entry was never committed would stop the cluster.
**Cost:** it does so among two voters, where one emptied disk always has.

**An independent attempt to break it** repeated the case on real processes, and found that the fix holds.

**Test.** `sim.TestTwoRecordsSpeakForTheVeryLastWrite`.

## B1116: `accept-risk` did not say that a learner had the only copy

While a voter was missing, `status` named only that, and hid every other doubt. The warning spoke only of the missing members' writes. Both now tell of the learner, so that its folder can be salvaged first.
An operator who accepts the risk all the same still loses those writes.

**An independent attempt to break it** repeated the case on real processes, and got the new advice.

**Test.** `sim.TestAnOperatorIsToldOfWritesThatOnlyALearnerHas`.
