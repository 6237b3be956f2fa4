# B1023: three former voters forgot a call, and passed over flags that named five

**Found by** an independent attempt to break the fixes for B901 to B903, on real processes.

**How it showed.** Three grew to five while one of the three was down. The other two of them rebooted on old disks, and the two newcomers were down. The three elected a leader, gave stale reads, and acknowledged writes that the cluster would never have.
They did so even if their flags named five, or a newcomer had called them before their last restart.

**Cause.** A roster that was only heard of was not stored. And flags counted only if they named as many strangers as voters.

**Fix.**

- A replica that is told of other members stores that roster in the file `roster`, and its next run starts with it. No rule of elections is added: a greeting may come at any time, so it may as well come again at the start.
  The log's format is as it was, and `cae2f07e` ignores the file.
- Two strangers in the flags hold up a unanimous election. A quorum of the former voters logged the growth, so it takes that many old disks, and those are a minority only once there are two more voters.
  Learners that the flags name count too, while they are absent. A restart with records is judged as before, since a quorum's records show that nothing has grown.

| Attempt | Why it was not kept |
|---|---|
| Mark the disk as old at a call, as among one or two voters | Among three, a member that was only away lacks the change too. It would count as a lost disk, and a true minority of those would then need an operator. |
| Count any stranger in the flags | Three members that all reboot with a fourth in their flags would stop, and no minority of old disks needs it. |
| Store only the roster's version, beside the term and vote | That changes the log's format, so it would wait for a cluster version. And the replica could not call the newcomers. |

All three were dropped by reasoning. On real processes both cases now wait, and give the newest value once the newcomers are up.

**Cost.** Members whose flags were edited to name two that are yet to come, and that all reboot before they have run with those flags, wait until the flags are corrected. So does a restore to two fewer members than the flags name.
An old disk that has been called can no longer be made to forget that by a restart: if most of the members that it heard of are gone for good, it takes a salvage. A change of members costs a follower up to two more syncs, away from its log.
A crash within those syncs, or damage to the file, forgets the call. A replica that has just been restored stores none, since the caller may be left over from an earlier restore.

**An independent attempt to break it** found nothing in growths and shrinks with power cuts, in restores, or in a return to `cae2f07e` with `roster` files.

**Tests.** `sim.TestThreeFormerVotersRememberThatTheyWereCalled`, `sim.TestThreeFormerVotersHeedFlagsThatNameFive` and `steadyhand.TestAFormerVoterRemembersANewcomersCall`.
`sim.TestFlagsEditedAheadOfAGrowthStopNoRestart` bounds the cost. `model/doubts.pml` now has voters that were only down, and catches both old rules as planted bugs.

## B1110: a logged promotion was no evidence

**Found by** working out how many old disks each growth takes. The quorum of three is no larger than that of two. So one voter of two could log a promotion, and fail before it heard of the commit, while the other went on with the newcomer.
If that other then came back on an old disk, and the newcomer was down, the two elected a leader without it. That is one old disk of three.

**Fix.** Among an even number of voters, a logged promotion of a learner that is absent holds up a unanimous election. The first attempt did so for any number. Two scripted tests showed that to be needless:
where the quorum grows, each write still has an intact copy among the former voters.

**Cost.** A power cut just before such a promotion is committed waits for the newcomer, as one just after it always did.

**An independent attempt to break it** found no needless wait in growths and shrinks with power cuts, but did not stage the logged promotion.

**Test.** `sim.TestALoggedPromotionSpeaksAgainstAnOldDisk`, and a planted bug in the model. It was not staged on real processes.

## B1111: a voter in doubt elected a candidate of `cae2f07e`

**Found by** an independent reading of the fix for B901. Only the candidate looked at the voters' doubts, and the last release cannot read them. So in a mixed cluster old disks went on against a record.

**Fix.** The voter refuses the unanimous vote itself, unless the risk has been accepted. **Cost:** `accept-risk` must then be given to a replica that runs the new program.

**An independent attempt to break it** found nothing in three runs of random faults that chose between `cae2f07e` and the new program at each start.

**Test.** `steadyhand.TestAVoterInDoubtElectsNoCandidateOfTheLastRelease`, with the real old program.
