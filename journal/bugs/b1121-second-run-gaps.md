# B1121 and B1122: two runs of one member, again (open)

**Found by** an independent attempt to break the fix for [B1117](b1117-two-runs-two-majorities.md), on real processes. The causes were read from the code, and the tests stage them.
No fix has been tried: each changes a rule of safety, and neither the model nor the simulator has two runs at once. That comes first.

## B1121: the first run can still make a second majority

**How it shows.** A member of three is moved while its old process is cut off and still running. That returns, and the network splits with one run on each side.
Both sides acknowledge writes and grant the same lock, and a linearizable read is stale. One side's writes are gone when the network heals. There are two ways, both older than B1117's fix.

| Trigger | Cause, in `missedAdmission` | Left to try |
|---|---|---|
| The old run had resumed by its record, and was cut off before it had caught up. That took 0.66 s for 60 MB. It showed in 3 runs of 3, and not with a later cut. | Only a run that reports `LetIn` is ousted. A resumed one does not, though it votes and acknowledges. `readmit` sets no floor for it either, so both runs end up confirmed. | Oust a run that reports `Resumed` too. |
| The third member is killed just as the new run is confirmed, and restarts with its disk and record on the old run's side. It showed in 4 runs of 6, and not with a kill 0.2 or 3 s later. | A witness heeds a floor only once its own commit index has passed it. A follower learns of the commit after its acknowledgement has made it. So each quorum has a member that knows the floor, but maybe none that enforces it. | Heed a floor that is in the log, committed or not. That alone would make B1122 likelier. |

By reading, a partition at that moment does what the kill does, and a slow follower lengthens the moment.
Also not tried: two ousted runs at once, since `peer.ousted` holds one, and a failed unanimous election, whose floor for everyone erases those that name a run.

**Tests.** `replica.TestAResumedRunIsOustedOnceASecondIsLetIn` and `replica.TestAWitnessThatMissedTheCommitOustsTheFirstRun`, which are expected to fail.
They show that the first run is heard, and do not stage the lost write. `replica.TestARunIsOustedOnceASecondIsLetIn` is their control.

## B1122: a stray process ousts the rightful one

**How it shows.** A member's machine dies, and the member is moved. The old machine boots, and starts its replica as usual. The new one is cut off for 8 s (3 s was not enough), and the stray is let in over its own connections.
Neither serves after that: the peers send to the roster's address, and drop what comes from it. To switch the stray off does not help, though that is all that `status` advises.

When another member then dies, two healthy ones of three take no write, and `accept-risk` refuses. A restart is by then too late: the member's record is refuted, so the two wait for the third, or for an accepted risk.
It showed in 2 runs of 2, and not with the old machine left off. B1117's fix brought it: `cae2f07e` serves.

**Cause.** A run that is not at the roster's address gets a floor (`sendBack`, `readmit`), and an ousted run is never told.

**Left to try.** Let in no run whose advertised URL the roster has replaced. Or tell an ousted run to start over once the floor's run is silent.

**Test.** `replica.TestAMemberCatchesUpOnceTheStrayThatOustedItIsGone`, which is expected to fail. Its replicas have no addresses, so only the second remedy would make it pass.
