# B1121, B1122 and B1240 to B1243: two runs of one member, again

**Found by** an independent attempt to break the fix for [B1117](b1117-two-runs-two-majorities.md), on real processes. B1240 to B1243 showed once the model and the simulator had two runs at once.

## B1121: the first run could still make a second majority

**How it showed.** A member of three was moved while its old process was cut off and still running. That returned, and the network split with one run on each side.
Both sides acknowledged writes and granted the same lock, and a linearizable read was stale. One side's writes were gone when the network healed.

**Cause.** A run that had resumed by its record was never ousted. And a witness heeded a floor only once it knew that the entry was committed, which a follower learns after its own acknowledgement has done that.

## B1122: a stray process ousted the rightful one

**How it showed.** After a move the old machine booted, and was let in while the new one was cut off for 8 s. Neither served after that, even with the stray switched off. B1117's fix had brought this.

**Cause.** An ousted run was never told.

## The fix

To replace a run is to change the voters, so it now follows Raft's rule for that: a floor takes effect when it is logged. `ousting.go` has the rules.

- Every message of a run that counts carries its *footing*, the place in the log that it has reached. One that is short of its member's floor is dropped. No memory of earlier reports is needed, so any number of runs can be ousted at once.
- The sender is told. It gives up its standing and its record, and asks to be let in like any newcomer. It does the same on seeing the entry, so it is never in that entry's quorum.
- Reports show a peer the floors ahead of its log, and a copy of state is installed only after such a report from the leader. So nobody skips a floor.
- A leader sets no floor unless a quorum of the others is there to commit it. So a stray beside a bare majority ousts nobody.

The two do not take turns by themselves: a leader lets in only a run that hears it, and it sends to the member's address whenever that answers.

| Also found | By | Cause | Fix |
|---|---|---|---|
| B1240: the first run applied an entry that was never committed | the simulator | A heartbeat's commit index rests on the leader's `Match`, which was the second run's. | It counts only for the run that it is addressed to, and is not sent to one that does not count. |
| B1241: two leaders in a term | the model | Both runs stood in one term, one of them unanimously. Raft repeats a vote for the same member. | A unanimous request gets no repeated vote. |
| B1242: a unanimous election let in a second run unknown to a voter | reading, and then the model | Only the first entry named the electors, and the floor for everyone erased those that name a run. | The request names the newcomers, a vote sets their floors, and named floors stay. |
| B1243: a log could pass a floor without holding its entry | reading | A later leader can commit an entry of an earlier term, while the first run has one of a term between. That also spared a record that was left behind. | A floor lets its run in only within the term of the entry. The script `rejoin-entry-of-earlier-term` holds the rule. No test stages the harm, which needs four terms. |

| Option | Why not |
|---|---|
| Hold a run to the entry that let it in, and not to its log's end | A floor that was never committed would oust it at any later time. |
| Always hear the run that a floor names | A late report can have a run named again after another has come between. Only an election's own electors are heard so. |
| A voter in a unanimous election gives up its standing | Its watches would end, and a needless election would stop a working quorum. |
| Let in only a run at the roster's address | A member that can call but cannot be called takes part on purpose, and an address can lead to either process. Safety does not need it. |

**Cost.** About ten bytes in each peer message. A copy of state may wait for one more report. A member counts as lost from when its floor is logged: if the leader of three dies just then, the other and the first run wait for it.
That cannot be helped, since to them the leader and the second run may be going on.

**Limits.** `cae2f07e` sends no footing and heeds none, so the rules hold in full only among replicas of this version ([see below](#beside-the-last-release)). A run that starts with `--trust-disk` is held to no floor until it has passed those of its leader, and after a reboot it knows of none.

## Checks

`model/twins.pml` has three members, one of them twice. It asks for one leader a term, that no committed entry is lost, and that from every state either run would be let in again. These were searched to the end:

| Terms | Entries | Reboots | States |
|---|---|---|---|
| 2 | 3 | 1 | 2.1 million |
| 3 | 2 | 2 | 21 million |
| 3 | 4 | 0 | 8.1 million |

Three terms, three entries and a reboot were stopped at 27 million, with no violation. Seven broken rules are each caught, both gaps and B1122 among them. Five members, reads and two moved members are left to the simulator.
Before the fix, 14 of its first 100 seeds with second runs broke safety, and 38 left a member shut out.
On real processes, each of the three cases that had shown the bugs then held in 10 runs of 10.

The longer messages shifted simulated time, and three tests failed that had passed by luck. Each was a fault of its own, and was fixed: a status that lagged, a short log that took the room of the next base, and [B1041](b1040-late-to-clients.md).

One lead was left alone: a risk can be accepted in the 250 ms before a starting member gives notice. That is the same as if it had started 250 ms later, which no rule can prevent.

**An independent attempt to break it** found that the fix had brought B1245. An `accept-risk` among five failed, and the member that had missed its vote went on with the two that returned.
The two that had voted held that campaign's floor against it, so they never saw a quorum, and never served again. Now a replica with neither standing nor claim ousts nobody (`sim.TestTheVotersInAFailedRiskHearTheOneThatWentOnWithoutThem`).
Worse (B1246), they passed that floor on. It replaced the member's true one, and was then dropped as out of reach, so a run that a move had left behind made a second majority.
Now nobody takes in a floor of an era that it has not entered (`sim.TestAFloorOfAFailedRiskErasesNoneOfThisEra`). The model has no eras, and had missed both.
Its 134 random moves lost no write. A process of `cae2f07e` whose live move is undone never catches up, as among its own kind, since it cannot be told.

**Tests.** `sim.TestAResumedRunIsOustedOnceASecondIsLetIn`, `sim.TestAWitnessThatMissedTheCommitOustsTheFirstRun`, `replica.TestAMemberCatchesUpOnceTheStrayThatOustedItIsGone`, `sim.TestAStrayBesideABareMajorityOustsNobody`,
`sim.TestAHeartbeatForTheSecondRunCommitsNothingAtTheFirst`, `sim.TestSeedsWithSecondRuns`, `model.TestTwoRunsOfAMemberMakeOneMajority` and `model.TestEachRuleOnTwoRunsIsNeeded`.

## Beside the last release

The new fields need no cluster version. None is part of the replicated state, and a cluster that mixes the programs is as safe as one of `cae2f07e` alone:

| Field | At `cae2f07e` | If it is missing here |
|---|---|---|
| A message's footing | It is ignored. It only ever has a message dropped, which Raft allows. | The sender's report stands in (B1346). |
| A floor's run | The floor refutes the same records as before. A leader raises it only once for a run, but no entry that names the run comes before it. | It refutes records at once, and ousts later (B1345). |
| A campaign's newcomers | The voter sets a floor for everyone, as before. | The same. |
| Floors with a report or a first entry | They are merged like any others. A report never has both these and testimony. | A copy may skip a floor, as before. |

An ousted run looks like any unconfirmed one without a claim, so a leader of either program lets it in. The old one's higher floor replaces the one that ousted it.
The new waits are the cost above and B1348, which both take two runs of a member. There `cae2f07e` goes on, at the risk of two majorities.
Mixed clusters of three and five real processes kept all of 40,434 writes through 44 rounds of restarts, reboots, lost disks and partitions.
B922's needless wait remains until the upgrade ends, since the old program never says that it vouches. It stuck 4 or 5 rounds of 6, mixed or not.
That is open as B1349 (`sim.TestARestartedMajorityResumesBesideAPeerOfTheLastRelease`). Left to try: count such a peer's claim as vouching.

### B1345 and B1346: a move amid an upgrade

**Found by** an independent test of restarts, on real processes. A member was moved while its first process ran on, and a later split lost one side's acknowledged writes, as it does in `cae2f07e`.

| Bug | What was of `cae2f07e` | Cause | Fix |
|---|---|---|---|
| B1345 | Only the leader, at the move | Its floor names no run, so it never ousted, even at version 3. | A replica marks such a floor as ousting once it has applied an entry of a later term, and heard a confirmed run past the floor. Any sooner could oust the rightful run, since that leader raises the floor every 100 ms. |
| B1346 | Only the first process | It shows no footing. | Below version 3, its Raft messages and its word on its disk are dropped while its report is short of another run's floor. |

**An independent attempt to break** the first form of these, which waited only for a later term, found that it shut out a rebooted member that was cut off just after its confirmation
(`sim.TestAFloorOfTheLastReleaseSparesTheRunThatItLetIn`). It also lost writes after a unanimous election of `cae2f07e`, which leaves only a floor for everyone.
Below version 3 that is now marked for each voter (`sim.TestAMoveIsNotForgottenInAUnanimousElectionOfTheLastRelease`).

**Cost.** Below version 3, a Raft message without a footing is dropped if it comes before its run's first report, and the member has a floor that ousts.

**Tests.** `sim.TestAFloorOfTheLastReleaseOustsOnceItsTermIsOver` and `sim.TestAFirstRunOfTheLastReleaseIsInNoQuorum`. The cases on real processes had lost writes in 5 runs of 5, and each of the three then held.

### B1347 and B1348: what was left of that

Both were later closed, with B1349, by [refusing such programs](b1347-older-programs.md). That deleted B1346's fix, and the tests named here.

**Found by** the same attempt to break the two fixes, on real processes.

| Bug | Cause | Left to try |
|---|---|---|
| B1347: a split still loses writes | A member of `cae2f07e` counts a first run, and its floor ousts nobody while it leads. | Nothing here can change what that program counts. |
| B1348: a process of `cae2f07e` whose move is undone stays behind | B1346's fix drops its answers, and it fetches only if it lags by much. That fix stays, since lost writes are worse. | Tell it to fetch. But it then passes the floor while the second run may be alive. |

**Tests.** `sim.TestAFloorOfTheLastReleaseOustsWhileThatLeads` and `sim.TestAFirstRunOfTheLastReleaseCountsAgainOnceItsMoveIsUndone`, which are expected to fail.

## B1248: a heal stops a cluster that a stray kept going (open)

**Found by** the same attempt. It is older than this fix. As in B1122, a stray is let in while the moved member is cut off. But the third member dies before the heal.

**Cause.** The transport turns back to the member's address as soon as that answers. The run there is rightly ousted, and no quorum is left to let it in.

No fix has been tried. **Left to try:** keep to the stray's own connections while it is the run that counts, so that it can hand over. Or let in no process at another address, once one has answered at the member's.

**Test.** `sim.TestAHealStopsNoClusterThatAStrayKeptGoing`, which is expected to fail.
