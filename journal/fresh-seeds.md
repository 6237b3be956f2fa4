# How often fresh seeds fail

Each run of `scripts/test` draws new seeds: 16 for [whole nodes](whole-nodes.md), and on 32 cores 7,841 for [the simulator](simulator.md).
One failure fails the run. So a fault that shows in one whole-node seed of 100, or in one simulated seed of 50,000, fails about one run in seven.

## The late expiry

One whole-node seed had failed because an abandoned lease of 2 s outlived its 2 s of grace, and the cause had not been proved. We traced the lag in every tick, and printed each lease that came within 0.7 s of its limit.

The fourth mild seed, 512285191841, came within 0.1 s. One replica's packets were 600 ms late, so it took back a renewal after 1 s and forwarded it. A replica that forwards counts as a relay,
so for 2.5 s every lease's expiry lagged by 1 s. A lease ends about 1 s late anyway. Promise 6 allows just that, and the test allowed Steadyhand's client none of it.
Of the next 44 mild seeds, 13 had a lag over 100 ms, and two had one over 1.1 s, which is enough to fail if a lease is due just then.

| Option | Result |
|---|---|
| Allow a flat 5 s, as the other leases have | Weaker than the promise. Not built. |
| Allow as long as some client saw a call wait | Unsound, since a client does not see a copy that its hedge has overtaken. It is also lax, since a client that is tied to a dead replica always waits. Not built. |
| Allow what the ticks carried | It trusts the servers, so it cannot catch one that overstates a wait. |
| Allow that, but no longer than faults lasted in the last 10 s | A planted bug that overstates relays' waits by 3 s **still passed** in the one seed that we tried, since faults fill most of a run. |
| That, and fail at a tick whose lag exceeds twice the faults' time by 1 s | Chosen. The planted bug fails before the first fault, and a clock that loses a third fails as before. |

The leader logs a tick's lag at the debug level, which is how the test learns it, and which also tells an operator why a lease ended late.
The test still does not check that the wait was at a replica which the promise counts. The simulator's tests of leases do.
