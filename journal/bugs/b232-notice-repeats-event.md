# B232: the notice before a watch was moved made etcd's older clients repeat an event

**Found by** an independent test of the clients. The fix for [B67](b67-blip-ends-watches.md) caused it.

**How it showed.** `etcdctl` 3.4.23 watched a key whose event was the newest revision. When its replica or relay was restarted, or its replica cut off, it printed that event again. On etcd it did not.

**Cause.** A stream that is to move is sent a progress notice that it did not ask for. etcd's Go clients of 3.4 and early 3.5 resume at a notice's revision, and not after it. Their requests do not tell them from later ones of 3.5.

**Fix.** A watch that would resume right after that revision anyway gets no notice: its last event is there, or it starts after it. The stream's other watches each get their own. They have no event at that revision, so either way of resuming is right.
Replicas and relays both do so. No event is now repeated in those cases.

**Cost.** None measured. A quiet watch still sees a notice that it did not ask for, which is what keeps it from ending as compacted.

**Test.** `watch.TestAWatchThatLeavesGetsNoNoticeOfItsOwnLastEvent` and `feeds.TestAPartingNoticeDoesNotNameTheWatchsLastEvent`. Both fail without the fix.

**A second fix.** An independent test found that a watch that had just caught up went without its notice, since `sent` was how far its batch reached. So did one whose filter had dropped the newest write. It is now the last event's revision. `watch.TestAWatchThatHasCaughtUpIsToldHowFarWhenItLeaves` and `TestAWatchWhoseFilterDroppedTheNewestWriteIsToldHowFarWhenItLeaves` fail without this.

**A third fix.** At a relay, streams that were merged into one feed shared one `known`, the first stream's. One that had joined could go without its notice and end as compacted, or still get its event twice.
The feed's watch now keeps what each stream knew when it joined, until the next event reaches them all, and a stream that is split off takes its own along. That costs a map entry for each merged stream.
With real processes and a restart of the relay, `etcdctl` 3.4.23 printed `v1 v1 v2` before and `v1 v2` after, and a quiet watch of 3.7.4 that had ended as compacted went on.
`feeds.TestAPartingNoticeDoesNotNameAMergedWatchsLastEvent` and `TestAPartingNoticeGoesByWhatEachMergedStreamKnows` fail without this.
