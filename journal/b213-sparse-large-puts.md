# B213: on narrow links, occasional large puts make this module's client time out (open)

**Found by** an independent test of the fix for [B89](b89-long-write.md). It is older than that fix.

**How it showed.** Five replicas with links of 20 Mbit/s, and one put of 1 MB every 4 s, which is 40% of the leader's link. Of 1,500 small puts, 268 and 527 timed out at 5 s (725 at `93a7a42`). With etcd's client none did.

**Cause.** Not proved. A large write that has reached its door, and is crossing to the followers, looks late. So it is hedged, and the further copy takes room on the same links.

**Fix.** None yet. A client that never hedged a request of over 64 KB failed 0 and 299 in two runs, with medians still of 1.7 s or more. So those hedges are at most part of the cause, and the change was not kept.
Not yet looked at: copies that are sent because a replica was found slow, and batches that a door sends again.

**Cost.** None.

**Test.** `client.TestALargeWriteThatIsCrossingToTheFollowersIsSentOnce` is expected to fail. It shows the further copy, and not the timeouts.
