# B1030: a relay ignored its memory limit, and was killed

**Found by** a review of what the chart assumes, and then shown in a cgroup of 256 MiB.

**How it showed.** Each of three loads got the relay killed, in one run each.

| Load, over gRPC with TLS | Before | Now |
|---|---|---|
| 15,000 clients with a watch | Killed at about 5,500 | It took 8,389, and hung up on the rest. Its peak was 157 MiB. |
| 200 writers and readers of 1.4 MB values, beside 300 watches that are not read | Killed at once | No put failed. Its peak was 178 MiB. |
| One range of 250 MB | Killed | That call fails. |

**Cause.** A relay's queues had fixed limits of over 2 GiB together, its garbage 256 MiB, and its connections only the limit on descriptors. The runtime was told of no limit.

**Fix** (`budget/relay.go`, `heap/crowded.go`). The runtime's limit and the large queues follow from the container or the machine. New connections are closed while two thirds of the heap is live. An answer of over half of it is discarded as it arrives.
A fixed number of connections was the other option. But their cost differs several times over with the protocol, TLS and the watches, so any one figure would either turn away a fleet that fits, or not protect.

**Cost.** Connections get about half of a container. A fleet that only just fitted a relay is now partly turned away. Under about 3 GiB, slow readers are dropped sooner.

**What remains.** The shares add up to more than the heap, as in [B129](b129-beyond-the-budget.md). Several large answers could also arrive at once, which is fixed ([B1130](b1130-lists-kill-relays.md)).

**Tests.** `steadyhand.TestARelayTurnsNewcomersAwayAtItsMemoryLimitAndOnlyThen` and `steadyhand.TestARelayPassesOnNoResponseThatWouldOverrunItsMemory` fail without the fix.
