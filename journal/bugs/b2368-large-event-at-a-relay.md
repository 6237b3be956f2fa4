# B2368: one watch response took a sidecar far past its memory limit

**Found by** an independent test of sidecars, on real processes. A delete of 400 MB, under a watch with `prev_kv`, took a sidecar that was sized for 256 MiB to 460 MiB.

**Cause.** A relay limited the size of an answer, and made large ones wait for room in its heap. It read a watch's response whole, whatever its size.

**Fix.** A response has the same limit, which is half of the heap. Beyond that it is skipped, and its stream ends with an error that says what to do. A smaller one waits up to 2 s for room, and is otherwise asked for again.

**Cost.** The relay does not parse what it skips, so it ends every watch of that client's stream. Other answers on the same link wait with a response that has no room.

**Test.** `steadyhand.TestARelayEndsAWatchWhoseResponseWouldOverrunItsMemory`, on real processes.

## B2460

**Found by** an independent test of other languages' clients. Through a small sidecar, with the replicas' limits raised, Node's client took 35 MB of jobs by a delete. The call succeeded with no jobs, and all were gone.

**Cause.** The error for an answer that does not fit the relay had the code `Aborted`, on which that client repeats a call. The second delete found nothing.

**Fix.** The code is `DataLoss`, as for a result that the cluster has not kept. The write still runs: to refuse it first, a relay would have to give the replicas a limit above `--max-command-cost`'s default, which the protocol cannot say.

**Test.** `steadyhand.TestARelayPassesOnNoResponseThatWouldOverrunItsMemory` checks the code.
