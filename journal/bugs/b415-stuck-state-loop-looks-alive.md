# B415: a replica whose state loop was stuck passed `/livez`

**Problem.** The probe failed only when its read timed out. With the state loop on its own goroutine, the consensus loop outlives it, falls behind, and stops serving.
The probe then made no read, and passed, so no supervisor would restart the replica.

**How we knew.** A scratch build blocked one state loop of three, under 1,800 calls a second. As leader and as follower, `/livez` failed twice, and then passed from the 13th second on.
The replica said "catching up: too far behind the leader". It was convicted, and clients and leadership did move.

**Fix.** The status says when a batch has waited 20 s for the state loop, and the probe then fails whether or not the replica serves.
The figure is a choice, not a measurement. The probe's own 5 s would leave no interval in which it passes, but could restart a starved replica in one long job of a copy.

**Tests.** `sim.TestAReplicaSaysThatItIsStuckUntilItsStateLoopRunsAgain` and `gateway.TestAStuckReplicaIsNotAliveThoughItDoesNotServe`. Both fail without the fix.
