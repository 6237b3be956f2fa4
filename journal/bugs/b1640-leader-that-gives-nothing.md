# B1640 and B1641: a leader that seemed well and committed nothing was kept for ever

**Found by** a search for more waits like [B1510](b1510-useless-donor.md). In the simulator, one replica of five never sends, or never gets, one kind of message, while its reports arrive.
There are 19 kinds, among them the whole log lane. The replica leads or follows, and the followers bypass the leader or do not: 152 cases. The others must answer writes and reads, take back one that has restarted, and outlive their leader.

**How it showed.** No case stopped the cluster while the faulty replica followed. When it led, at once or after an election, six kinds did:

| The leader loses | Effect | Now |
|---|---|---|
| the appends that it sends, or their acknowledgements | no write commits | it is replaced (B1640) |
| the heartbeats that it sends, or their answers | no read is confirmed | the same |
| the batches that are forwarded to it | only writes made at the leader succeed | open (B1641) |
| requests for reads, or its replies | only reads made at the leader succeed, unless the followers poll | open (B1641) |

**Cause.** Every test of a leader looked at signs: silence, probes, reports, and whether Raft had heard anything from a quorum. None looked at whether its work ended.

**Fix** (`standstill`). If the leader's oldest entry or round of reads has waited for 5 s, and all that time a quorum has reported that it is confirmed, fit, caught up, and has a prompt disk and link, the leader calls itself unfit for 10 s.
The followers then replace it as they do any unfit leader. It needs no new message, and one follower cannot bring it about.

**Options.** A limit on the wait alone would change the leader every 5 s while a quorum's disks are hung or full, or a long write crosses a narrow link, and throw that write away. To step down at once would leave no leader where nobody can do better.

**Cost.** A leader looks at each peer's report in each step. Recovery takes over 5 s, which is slow beside the other remedies, but no real fault is known to need this one.
In 400 random seeds, and 60 of each other kind, it acted once, when the leader's clock jumped forward. That costs an election at most.

## Open: B1641

Only a follower knows that its calls go unanswered. It cannot tell a leader that ignores them from its own failure to send them, or from a leader that holds writes back for want of room.
If one follower's complaint replaced the leader, one faulty follower would replace every leader in turn. A majority's would be safe, but it needs a new field in the reports, and helps only when most replicas have clients. That was not built.

These messages share one TCP connection with the probes, so a network cannot lose them alone, and the loss of that whole connection is handled. It would take a bug.

**Test.** `sim.TestNoWaitOutlastsAPeerThatWithholdsOneKindOfMessage`. Without the fix, the cases of the first two rows fail.

## An independent attempt to break it

To provoke a needless change of leader, 1.4 MB was written at once over simulated links of 1 to 20 Mbit/s, in values of 10 kB to 1.4 MB, at the leader or a follower of three or five. The rule acted in none of the 36 cases.
Such bursts do cost up to four elections, and at 4 Mbit/s or less most of the writes time out, but exactly as often without the rule.
No simple rule was found for B1641. To close it, idle followers would have to test the leader with calls of their own whenever one follower complains.
