# B149: under large writes, the second sick leader is sometimes kept for over 5 s (open)

**Found by** an independent test of the fix for [B89](b89-long-write.md), which may have caused it.

**How it showed.** Five replicas with uplinks of 60 Mbit/s took ten puts of 100 KB a second, on a busy machine. The leader's link was cut to 20 Mbit/s, and then its heir's.
In 2 rounds of 38 the heir stayed for 5.2 and 11.6 s, and about 330 small puts timed out. The earlier version kept it for at most 1.1 s in 22 rounds, so this is a regression.

**Cause.** Only suspected. Both cases followed earlier changes of leader. If one of those still counted in `slowInARow`, then `awaitsLongWrite` took the second sick leader
for the third in a row, which stays for up to 15 s.

**Fix.** None yet, and none was tried.

**Cost.** None.

**Test.** `failover.TestAnEarlierChangeDoesNotKeepTheSecondSickLeaderUnderLargeWrites` is expected to fail. It tests the suspected rule alone: 2 s after an earlier change,
two sick leaders last 3 and 15 s. It does not show that this is what happened in the cluster.
