# B225: a near follower's copy spent many seconds on a far learner

**Found by** an independent test of the fix for [B155](b155-far-catch-up.md), which caused it.

**How it showed.** Beside three near voters stood a learner 1 s away. An emptied follower took 25 to 34 s to copy 250 MB, where `93a7a42` took about 10 s.

**Cause.** A copy leaves a donor that is below the idle pace for any untried one. Since B155 a trial lasts 16 round trips, where a timeout of 100 ms used to end it.

**Fix.** A donor sends at most one window in a round trip. One that could not beat the present donor even so is not tried, whether it is a learner or a voter.
A far donor can still be the first that a copy asks, or be tried beside a near one that is slower than that bound, and then it has its whole trial.

**Cost.** None.

**Test.** `sim.TestACopyDoesNotTryADonorThatIsTooFarToBeFaster`. Its copy took 19.1 s without the fix, and takes 4.1 s, as beside a near learner.
