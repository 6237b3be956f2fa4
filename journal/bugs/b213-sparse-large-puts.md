# B213: on narrow links, occasional large puts make this module's client time out

**Found by** an independent test of the fix for [B89](b89-long-write.md). It is older than that fix.

**How it showed.** Five replicas with links of 20 Mbit/s, and one put of 1 MB every 4 s, which is 40% of the leader's link. Of 1,500 small puts, 268 and 527 timed out at 5 s (725 at `93a7a42`). With etcd's client none did.

**Cause.** A large write that has reached its door, and is crossing to the followers, looks late, so it is hedged. The leader leaves out a second copy of a write that is on its way, but it remembered each for only 50 to 100 ms.
The hedge needs 400 ms to reach it. So the write was logged two or three times, which is all of the leader's link or more, and the queue brought further hedges.

**Fix.** The leader remembers a write until it has applied it, and for 50 ms more. With links that queue for 10 ms, 693, 792 and 822 of 990 small puts timed out before, and the leader sent 113 to 138 MB in 40 s.
Now 0, 0 and 1 do. With etcd's client none did, and the leader sent 59 MB.

An earlier attempt was a client that never hedged a request of over 64 KB. It failed 0 and 299 in two runs, and was not kept.

**Still open.** With links that queue for 50 ms, on a busy machine, every run went through 15 to 32 terms in 40 s, whichever the client ([B89](b89-long-write.md)). There 167 to 385 small puts still timed out (324 to 726 before), and 13 with etcd's client.
Probably each door that has a copy sends it again to each new leader. That was not proved.

**Cost.** The leader's note of writes also holds those that it has not applied, which `WindowBytes` bounds.

**Test.** `replica.TestAHedgeIsNotLoggedWhileItsWriteIsCrossing` fails without the fix. `client.TestALargeWriteThatIsCrossingToTheFollowersIsSentOnce` showed the further copy, and not the timeouts.

**Later,** [pacing long messages](../long-messages.md) removed most of what was open.

**Then** the further copy went too. A request of 256 KB or more is hedged only if its upload stops halfway, or its replica leaves a ping unanswered for 100 ms. Unlike never hedging, that still leaves a frozen replica,
within about 200 ms (`TestALargeWriteLeavesAReplicaThatStops`). The expected failure is now a plain test. The real narrow links were not run again.
