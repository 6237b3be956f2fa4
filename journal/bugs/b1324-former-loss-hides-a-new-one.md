# B1324: after two replicas have been lossy, a third's milder loss goes unseen

**Found by** an independent test of slow faults that move. `e33ab5f9` has it too.

**How it showed.** Two followers lost 10% of their packets for 20 s. Ten seconds after they had mended, the leader began to lose 3 or 4%. It was kept for about 15 s, in three runs of three, and `status` called the cluster healthy.
Without the earlier fault, or at 10%, it went within 5 s. The machine was too busy to show whether p99 doubled.

**Cause.** A link may lose twice what a quorum's have over the last 20,000 packets. The two that were lossy saw that loss on all their links, so for a while they tolerate it on any. The other two accusers are no majority.

**Tried.** A replica left out of its yardstick the packets of a time when it had a verdict itself. That was not enough: the healthy ones remembered the loss on their links to the two,
and with the third's own that was three links of four.

**Fix.** When a member's verdict ends, each replica forgets what its link to that member has lost, and the member forgets all its links. A yardstick with few packets errs high, so links that all lose alike accuse nobody.

**Test.** `health.TestAMildLossIsFoundSoonAfterTwoOthersHaveMended`. It was not run again with real replicas.
