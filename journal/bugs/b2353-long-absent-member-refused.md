# B2353: a member that had missed 17 swaps was refused

**Found by** a fresh seed ([B1950](b1950-old-disk-taken-for-a-second-cluster.md)), which was then excused. An independent test of that excuse showed it on real processes, and with an intact disk.

**How it showed.** A voter was stopped, two standbys were added, and its vote was swapped away. After 17 more swaps it was started on its own disk. It never served, and told the operator to move its folder aside.

**Cause.** A lineage has the last 32 marks, since it goes with every message, and each swap makes two. A log that ends before all of those could not be shown to be the beginning of the cluster's.

**Fix.** Two logs begin to part only at an election that rests on disks alone. The marks of changes only make a parting show sooner. So from cluster version 5 the state also keeps the marks of such elections, 1,024 of them, and a log beyond the 32 is judged by those.

Messages have only the latest of them, and rosters have all. The side that is ahead judges by its own state. The side that is behind judges the roster, which it is sent anyway, and then takes the messages that agree with that roster. Until the roster comes it drops them, and raises no alarm.

| Option | Why not |
|---|---|
| Keep every mark | At the most automatic swaps that is 1 MB a year, and a roster must fit in a greeting. |
| Send the last 32 elections with every message | Simpler, but a member could still miss more, and every message would grow. |
| Have the replica set its folder aside, and join as an empty one | It would not know whether the folder had writes of a second cluster, and an intact disk would count as lost. |

**Cost.** About 15 bytes in each message, and 12 in each roster for each such election. A member that is so far behind copies the state, as it did before.

**What is left.** A copy of a disk from before the cluster was finalized has no such marks, and is judged as before. An intact disk is never that old, since finalizing takes every member. A disk that has missed over 1,024 power cuts and a change of voters is refused too.

**Tests.** `sim.TestAMemberCatchesUpHoweverMuchItHasMissed` and `lineage.TestTheMarksOfElectionsReachBeyondTheOthers`. The seeds again excuse only a removed member, and `sim.TestAVeryOldDiskAfterSwapsIsNotTakenForASecondCluster` is back.
