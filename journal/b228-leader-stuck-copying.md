# B228: a replica that is elected while it copies the state can wait for ever (open)

**Found by** a fresh seed of the simulator.

**How it showed.** One of three replicas had begun to copy the state when another lost its disk and the third restarted. It was elected, and 30 s after the last fault none served. It has not been shown on real processes.

**Cause.** Not confirmed. The leader's log is the best, but it still waits for a donor, and both peers are behind it and wait for it.

**Fix.** None has been tried.

**Cost.** None.

**Test.** `sim.TestALeaderThatIsCopyingTheStateDoesNotWaitForEver` replays the seed, and is expected to fail. A change in the simulator's timing may take the case out of it.
