# Getting etcd's own clients off a slow replica

**Problem.** An unmodified client takes turns among the replicas that it is connected to, so one slow replica in five
is its p99. The only lever is the connection. Figures are from the referee at 15,000 writes a second from 3,000 clients.

1. **GOAWAY on every verdict.** Bringing 3,000 gRPC connections back is dear, at both ends. Collections drew verdicts, the
   reconnections drew more, and healthy `mixed` at 20,000 a second failed 215,474 commands (5f2d716).
2. **GOAWAY on a lasting verdict** (1411baa). `mixed` is clean. A slow disk is left in 1.5 s and a lossy card in 1.4 s, with no
   failed call. With 5% of a CPU it never happened: the replica cannot even read its 3,000 calls a second, the loop waits
   seconds for its turn, and the goodbyes alone would take 6 s of its quota.
3. **The loop notices that it is starved, and hangs up on everyone.** It never ran often enough to notice. Not committed.
4. **A timer's goroutine notices**, since the runtime puts those first, with the verdict taken from reports as they come off the
   socket (`node.starvation`). Each connection's reader then hangs up with one system call, and parks (`etcdapi.Cut`). Recovery took
   3.2 s. The calls that were in flight fail, 6,689 of them, as they would have by timing out.

We keep 2 for the ordinary case and 4 for starvation.

At first 4 never let go of a client that only watched, since it sends nothing; a test caught that. Those now get 2, a few seconds later.

**A bug that 4 uncovered.** Its first version toggled, and parked connections piled up until the process had no descriptor
left for the log's next segment, and stopped. Any crowd of clients could have done that. The top descriptors are now kept from clients.

**The price.** A replica that has sent stock clients away refuses gRPC altogether, `Status` included, because any connection
that it accepts gets a fifth of the calls. `steadyhand status` and `/health` still answer.
