# How often fresh seeds fail

Each run of `scripts/test` draws new seeds: 16 for [whole nodes](whole-nodes.md), and on 32 cores 7,841 for [the simulator](simulator.md).
One failure fails the run. So a fault that shows in one whole-node seed of 100, or in one simulated seed of 50,000, fails about one run in seven.

## Method and counts

We built both test binaries, ran fresh seeds in loops for 88 minutes, and kept every failure. They were rebuilt seven times as the code changed, from `e15a0f23` to `4586bc81`.
The loops got 3 to 7 cores of a machine whose load was 130 to 390. The simulator's kinds ran in the same proportions as in `scripts/test`, but for rounds that were cut short.

| Kind | Seeds | In one run on 32 cores | Failed |
|---|--:|--:|--:|
| Whole nodes, of which 335 were mild | 1,002 | 16 | 0 |
| The simulator's plain seeds | 6,525 | 2,400 | 0 |
| Changing members | 2,825 | 800 | 0 |
| Ranges | 2,625 | 800 | 0 |
| Useless donors | 2,175 | 800 | 1 |
| Users | 2,025 | 800 | 0 |
| Restarts | 1,740 | 640 | 0 |
| Forks, and evidence of a later cluster | 1,267 | 360 | 0 |
| Swaps, and named zones | 1,227 | 441 | 0 |
| Second runs | 870 | 320 | 0 |
| Across zones | 730 | 320 | 0 |
| Upgrades | 435 | 160 | 0 |

No seed lost a write or gave a wrong answer. The one failure was the product's, and is fixed: [B2140](bugs/b2140-forgotten-stream.md). Of the 22,444 simulated seeds, 12,875 ran after that fix.

## What that says of the next run

- **Whole nodes:** the counts equal 62 runs. With 95% confidence, fewer than 5 runs in 100 fail. In mild seeds the longest pause between two rounds was 3.4 s among the first 221, where recovery may take 15 s.
- **The simulator:** the counts equal only 2.9 runs, and showed one new fault. At that rate, 3 runs in 10 would find another. Some 17,000 earlier seeds, of all kinds or of useless donors, had found none, so we guess 1 or 2 in 10. The counts cannot rule out 6 in 10.
  The very next run found another, [B2101](bugs/b2101-rebuilt-disk-taken-for-old.md), which also stopped progress and lost nothing. The fresh seeds stay in CI, since they keep finding real faults.
- **Planted bugs in whole nodes** are also found by chance, within 100 seeds. The hardest, `nodes-synced-before-sync`, had once taken 36. In one pass over those 100 seeds, 14 caught it, so a miss is negligible.

## The late expiry

One whole-node seed had failed because an abandoned lease of 2 s outlived its 2 s of grace, and the cause had not been proved. We traced the lag in every tick, and printed each lease that came within 0.7 s of its limit.

The fourth mild seed, 512285191841, came within 0.1 s. One replica's packets were 600 ms late, so it took back a renewal after 1 s and forwarded it. A replica that forwards counts as a relay,
so for 2.5 s every lease's expiry lagged by 1 s. A lease ends about 1 s late anyway. Promise 6 allows just that, and the test allowed Steadyhand's client none of it.
Of the next 327 mild seeds, 63 had a lag over 100 ms, and four had one over 1.1 s, which is enough to fail if a lease is due just then.
None was, so the old check would have passed all 1,002 seeds. Our first guess, from the early near miss, was that it failed one run in seven, and that was far too high.

| Option | Result |
|---|---|
| Allow a flat 5 s, as the other leases have | Weaker than the promise. Not built. |
| Allow as long as some client saw a call wait | Unsound, since a client does not see a copy that its hedge has overtaken. It is also lax, since a client that is tied to a dead replica always waits. Not built. |
| Allow what the ticks carried | It trusts the servers, so it cannot catch one that overstates a wait. |
| Allow that, but no longer than faults lasted in the last 10 s | A planted bug that overstates relays' waits by 3 s **still passed** in the one seed that we tried, since faults fill most of a run. |
| That, and fail at a tick whose lag exceeds twice the faults' time by 1 s | Chosen. The planted bug fails before the first fault, and a clock that loses a third fails as before. |

The leader logs a tick's lag at the debug level, which is how the test learns it, and which also tells an operator why a lease ended late.
The test still does not check that the wait was at a replica which the promise counts. `sim.TestAMinorityOfDoorsCannotPutOffExpiry` and `sim.TestARenewalAtALaggardDelaysNoExpiryAfterASlowCommit` do.
