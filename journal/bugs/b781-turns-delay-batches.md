# B781: each costly write's turn put off the next batch and round of reads

**Found by** [an independent check](../core-check.md): one client's transactions of 50 puts were about 30% slower than on 8f1d38b1.

**Wrong guesses.** That the wider spacing of batches (7ede5fb0) or entries (777a5ab4), or the loop's rest (cade6a57), was to blame. Undoing each, or all three, gained nothing beyond noise. Nor did a smaller advance in `pace`.

**Cause.** Counters showed about 1,300 turns a second in both versions, but 1,200 to 1,600 transactions in ordinary batches, against 2,800 to 3,300. Bisection found 761e5e94.
Since then every batch restarted the spacing, even the one that carries a costly write's turn. So each turn delayed all the replica's other writes and linearizable reads by up to 400 µs more.
A batch's allowance covers four of these transactions, so more of those that had gathered were deferred.

**Fix, not yet applied.** Only ordinary batches restart the spacing, as before.

Transactions a second from 100 callers to a lone replica on tmpfs, in three alternating runs of 2 s on a busy machine:

| | This module's client | etcd's |
|---|---|---|
| 8f1d38b1 | 3,629, 3,577, 3,683 | 3,964, 3,767, 4,052 |
| Before the fix | 2,325, 2,230, 2,266 | 2,700, 2,471, 2,610 |
| After | 3,731, 3,703, 3,432 | 3,738, 3,850, 3,629 |

**Test.** `frontend.TestACostlyWritesTurnDelaysNoOtherCall`, which fails without the fix.

With the fix, the fixed seeds no longer ended a process during a deletion, until B771 aimed faults there.
