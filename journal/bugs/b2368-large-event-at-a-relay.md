# B2368: one watch response took a sidecar far past its memory limit

**Found by** an independent test of sidecars, on real processes. A delete of 400 MB, under a watch with `prev_kv`, took a sidecar that was sized for 256 MiB to 460 MiB.

**Cause.** A relay limited the size of an answer, and made large ones wait for room in its heap. It read a watch's response whole, whatever its size.

**Fix.** A response has the same limit, which is half of the heap. Beyond that it is skipped, and its stream ends with an error that says what to do. A smaller one waits up to 2 s for room, and is otherwise asked for again.

**Cost.** The relay does not parse what it skips, so it ends every watch of that client's stream. Other answers on the same link wait with a response that has no room.

**Test.** `steadyhand.TestARelayEndsAWatchWhoseResponseWouldOverrunItsMemory`, on real processes.
