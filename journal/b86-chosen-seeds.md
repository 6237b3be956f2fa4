# B86: `TestNoisyVMs` passed by its seed, and some checks were eased

**Found by** a review of the tests. [The other test of this bug](b86-chain-room.md) has its own entry.

**How it showed.** It had failed on one seed in 16. This time seeds 1 to 44 of its faults all passed, but with recoveries of up to 4.9 s. A leader that lost 10% of its packets often stayed for a second,
and one with a twentieth of a core for up to 1.4 s. With only the first of the fixes below, seed 38 failed.

**Cause.** Once any other link had been full for 20 ms, a leader that merely sent its usual load counted as at a shared limit, and was kept whatever its fault.
And where machines pause for 35 ms, the 95 ms of a small quota pass for noise, so the verdict had to stand for about two seconds.

**Fix.** A shared limit now excuses only a leader whose own link has been full in the last second, and neither gross loss nor a small quota. A leader that has used up a smaller quota than its peers' goes on its verdict.

**Still open.** These machines now and then pause a leader for 60 ms or more. It then sends all that has gathered, its card overflows, and that second's p99 is twice the pause.
That takes no fault, but counts as a miss if it falls in a fault's last second. Pacing the leader's appends was not tried.
So **`TestNoisyVMs` still fails on some seeds:** on 107 and 128 of the fresh seeds 101 to 130, where the code before these fixes failed on those and 113. In both the faulty leaders were replaced within 0.32 s.
`TestRandomFaultsAndBursts` passed on the fresh seeds 9001 to 9030, with every recovery within a second.

| Eased check | Now |
|---|---|
| The lab's `creep` and `creep-quota` rose in half the time, and to less | Put back. They have not been run since, so the figures on record are from the shorter ones. |
| Everyday `robustness` does not demand etcd's 100 calls a second | Not put back. It measures the wall clock over a second or so, and would fail by chance on a busy machine. `-full` demands it. |
| An audit's check of a low `TimeToLive` was 500 ms looser | That recorder was not kept. The present one allows nothing for a lease that ends before its answer said, and `store.TestALeaseLastsAsLongAsTimeToLiveSays` holds both directions. |
| The generator avoids collections | Not put back. It checks nothing, and a collection stops all its clients at once, as no fleet's would. [The lab's page](../docs/lab.md) says what its figures leave out. |

**Cost.** None known.

**Test.** `health.TestASharedLimitExcusesNoOtherFault`, and a case in `failover.TestDistantReplicasWaitLongerExceptForGraveHarm`. Expected to fail: `scenario.TestAPauseOnNoisyVMsCostsNoMoreThanItsLength`.
