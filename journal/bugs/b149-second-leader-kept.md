# B149: under large writes, the second sick leader was sometimes kept for over 5 s

**Found by** an independent test of the fix for [B89](b89-long-write.md), which caused it.

**How it showed.** Five replicas with uplinks of 60 Mbit/s took ten puts of 100 KB a second, on a busy machine. The leader's link was cut to 20 Mbit/s, and then its heir's.
In 2 rounds of 38 the heir stayed for 5.2 and 11.6 s, and about 330 small puts timed out. The earlier version kept it for at most 1.1 s in 22 rounds.

**Cause.** The third slow leader in a row stays for 15 s, and only 5 s without a verdict ended a row. But this load draws a mild verdict on every leader, as the logs show, so rows did not end, and
a sick leader could count as the third. The reason for one change was also carried over to the next, if that was made on the others' evidence.
The policy's tests show both. The two long rounds were not caught again, so that they were this is inferred.

**Fix.** A leader whose replies take 150 ms, after leaders whose replies were under that and four times as quick, begins a new row. One that is four times as quick as the last for 5 s ends it.
Under large writes, so does one that began well, and one that is replaced for a silence while it is accused counts as slow. The reason is forgotten at each change.

In 48 further rounds, on a crowded machine, no heir stayed for over 3.1 s, and no pair for over 4.2. Small puts still time out in some rounds, behind the backlog.

**Cost.** Each new row allows two more prompt changes. Where links cannot be measured, every write that needs over 3 s can now meet them, however soon it follows the last.

**Test.** `failover.TestAnEarlierChangeDoesNotKeepTheSecondSickLeaderUnderLargeWrites`, `TestAVerdictOnEveryLeaderHidesNoSickOne` and `TestAChangeOnTheOthersEvidenceIsNotPutDownToAnEarlierVerdict`, which fail without the fix.
