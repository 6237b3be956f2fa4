# B2000: a standby whose feed was a little late could never take a vote

**Found by** a check on real processes, on a busy machine: both standbys kept a verdict for minutes, and every swap was refused. No release had it.
The simulator then showed it at 60,000 writes a second on links of 1 Gbit/s, where the feeders' links have queues: "applies entries late by 26 ms".

**Cause.** The rule for lag allows 6 ms, and a standby bears with a feeder that is 10 ms and a round trip late. Any verdict made a standby unfit for a swap,
although swaps had a limit of their own for its lag, of 1 s. So standbys were of no use just when the voters were busy.

**Fix.** For swaps, a standby's verdict for lag counts only from that 1 s. The leader feeds the standby of a swap, and promotes it only within 100 ms.

**Another way.** An allowance in the detector would have ended the verdict. But clients do well to leave a standby that is 26 ms late, whoever is at fault.

**Not shown.** On that machine the standbys also drew verdicts for their processors, which still count. That run was not repeated.

**Test.** `sim.TestAStandbyWhoseFeedIsALittleLateStillTakesAVote` fails without the fix.
