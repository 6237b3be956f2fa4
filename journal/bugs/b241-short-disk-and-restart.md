# B241: with one disk short of room, a restart of another replica stopped all writes

**Found by** an independent test of the operator's tools.

**How it showed.** Another program left one follower of three 5 MB free. The other follower was restarted, and never became ready. Puts, deletes and renewals timed out until there was room.

**Cause.** The short replica takes no entries while its log crowds a checkpoint, unless the leader is [refusing puts](b45-small-disks.md). The leader counted the restarted replica as having room, so it refused none.
But that one's acknowledgements do not count until it is confirmed, which takes an entry that the short one has to acknowledge. A hung disk in place of the restart did the same.

**Fix** (`replica/room.go`). A voter's room counts only if it can acknowledge: it is admitted, and is not copying state. This matters only while some voter reports having no room.
The leader [waits a second](b242-short-disk-and-pause.md) before it acts. On real processes, the third restart hung before; now ten in a row took at most 1.3 s each. With 20 MB free, one of ten took 15 s, probably the time that a new shortage has to last before it is reported.

**A hung disk.** A first rule discounted any voter whose syncs took over a second, and [refused puts needlessly](b247-slow-beside-short.md). Now the leader asks whether a quorum needs the short replica:
it leaves out disks whose sync has taken 3 s, and refuses puts only if the rest are no quorum without one that has stopped taking entries. It goes on refusing until the hang ends, and keeps the history.
On real processes, with 5 MB free, every write timed out for as long as the other follower's disk hung. Now deletes and renewals go on, whether a follower's disk hangs or the leader's.
With syncs of 1.2 s, or a hang beside a short replica that still logs, no put is refused.

A later independent test found the rule skipped if the short disk's last sync had taken 3 s, however long ago: a replica that takes no entries makes no syncs, so it counted as hung.
One that has stopped taking entries for want of room now counts as such whatever its last sync took (`sim.TestAShortDiskWhoseLastSyncWasSlowStillTakesADeleteBesideAHungOne`). On real processes, puts were then refused after 4 s, and no delete or renewal failed.

**Cost.** Such a restart stalls writes for a second, and puts are then refused until the replica is confirmed. A hang stalls them for up to 4 s. A disk whose syncs take over 3 s counts as hung,
so beside a short one that has stopped logging, puts are refused that might have been served after 3 s or more.

**What remained.** The short replica must be able to log. Writes still stop after such a restart, or in such a hang, if its disk has become quite full (its own increments can do that), or if it is so far behind that it needs a copy, which does not fit.
Two of three are then out, and the restarted one cannot be confirmed until there is room. An independent test showed the second on real processes, and stalls of 5 to 15 s with 20 to 28 MB free.
No fix was found. The short replica could make room by giving up its checkpoints, but the leader's would then be the only state that is known to be whole. And a new shortage has to [last 15 s](b45-small-disks.md), or a disk that is full for a moment would fail puts.

**Test.** `sim.TestAShortDiskAndAnotherThatCannotAcknowledgeStillTakeADelete`, `sim.TestAHungDiskBesideAShortOneRefusesPutsWhileItLastsAndKeepsTheHistory` and `sim.TestAHungDiskBesideAShortOneThatStillLogsRefusesNoPut`.

**Looked at again** when [the need for room fell](../small-disks.md#disks-in-proportion). What remains is unchanged: the short replica can follow only by giving up its checkpoints, while the leader has the one state that is known to be whole.

## The restart needs no room

Both earlier looks asked how the short replica could follow. It need not: it only has to vote. A unanimous election admits a restarted replica without any entry, but none was held while a majority was confirmed.

**Fix** (`copyBlocksQuorum`). If every voter is present with a whole disk, and the quorum needs one whose copy does not fit, the leader resigns after 3 s, and all elect another. The rule of that election is unchanged.
[B920](b920-refused-puts-fill-disk.md) keeps the short replica's own log and increments from taking its last room.

**Cost.** Writes stop for those 3 s, and the leader may change.

**Test.** `sim.TestARestartBesideAShortDiskThatNeedsACopyStopsNoDelete` was expected to fail. It now passes, and also restarts the leader, with and without a record.

## A new shortage

A shortage had to last 15 s before it was reported, so that a disk that was full for a moment failed no put. But the short replica stops its log at once.
So deletes and renewals waited for 15 s too, beside a restart, and also with no other fault when a quorum's disks fell short together.

**Fix** (`Checkpointer.Short`, `Limiter.allowed`). The 15 s guarded two things, of which only one cannot be undone. A replica now reports its log's room after 2 s.
If commits are waiting for it, the leader logs no puts, by the rule that it had for a hung disk. History and checkpoints are still given up only after 15 s, and only then does a put get "database space exceeded".
Until then one that has been sent waits, and a new one gets "too many requests". None does while the log goes on.
No message changes. A replica of `cae2f07e` reports no room, so it is still noticed after 15 s, and limits no ration. With one such follower, amid a flood of deletes, an operator's delete worked at the first try.

A first version kept the leader's second of patience where no voter was out. Failed checkpoints then changed the leader each second, and puts were never refused in 3 timings of 16.
A second said "space exceeded" after the 2 s. Seed 5640016 of `TestSeedsAcrossZones` showed that final answer for a disk that was full for moments. A third let all puts wait, and they filled the frontends ahead of the deletes.

| Real processes, 25 MiB left, 15 MB of writes a second; one run each | Longest time without a delete, before | Now |
|---|---|---|
| On one follower, and the other reboots 5 s later | 13.4 s | 5.2 s, by an election (2.1 and 3.1 s in earlier versions) |
| On all three | 15.6 s | 2.6 s |

**Cost.** A shortage of 2 to 15 s that stops a quorum's logs now turns new puts away, which used to wait. Steadyhand's client tries them again.

**Tests.** `sim.TestARestartBesideANewlyShortDiskStopsNoDeleteForLong`, `sim.TestDisksThatAllFallShortStopNoDeleteForLongAndKeepTheHistoryMeanwhile` and `sim.TestOneElectionAdmitsARestartBesideANewlyShortDiskThatNeedsACopy` fail without the fix.
The last also answers a reviewer's doubt: the leader resigns once, and not again and again.

**What no rule can mend.** If the short disk can store nothing, and a second is hung or gone, a write could be on only one disk of three. To confirm it would break the first promise.
A disk that cannot store a vote is as a member that is down: another that restarts resumes by its record (2.5 s in one run), and one that has rebooted waits, since its disk may have gone back. A short disk that needs a copy while another is gone is [B1135](b1132-small-disks.md).

An independent test of the fix found none of 5,608 puts lost, run twice or run though refused, but found [B1136](b1136-held-puts-throttle-client.md), and measured the cost: in a shortage of 14 s, 98 puts of etcd's client were refused, where 5 had failed.
