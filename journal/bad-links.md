# One bad link

**Two replicas that cannot reach each other send their messages by way of a third.** No client has to move, so it works for one
that knows a single endpoint, in any language. Calls through the affected replica wait for about 0.7 s, once.

## The problem

Packets between one follower and the leader were dropped, and nothing else. The follower still heard a majority, so it did not call
itself cut off. Only the leader could accuse it, so no verdict formed. It went on taking writes and renewals that it could not forward, and
its watches got no events and no error. `steadyhand status` said that all was well.

On `9e4ca84`, `sim.TestOneBadLinkCostsNoLeaseAndSilencesNoWatch` gets no answer to the first renewal in any of its six cases (3 and 5 replicas; either
direction, and both). `steadyhand.TestAStockClientWithOneEndpointOutlastsABadLink`, with real processes and etcd's client, fails its first put with "request timed out".

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not, or why |
|---|---|
| The follower stops serving, and sends its clients away | A client with one endpoint still loses its lease, and many clients do not move on an error. |
| Change the leader | The link is still down, and fails again whenever either end leads. |
| Pass calls and watches to another replica, as a relay does | The follower would still get no log, so it would drop out of the quorum and need a catch-up. It is the right tool for a replica that is slow itself. |
| **Carry the peers' messages by way of a third replica** | Raft and everything around it already allow for loss, duplication and reordering, so there is nothing new to prove. One mechanism covers appends, writes, reads, votes and catch-up. |

## How it decides

- **Silence, not delay.** Late probes would also have shown a broken link. But the leader's link to a starved follower is late too, behind its
  backlog, and a detour would pour that backlog into a healthy follower's queues. A backlog is never silent.
- **The difference must last.** A replica that pauses falls silent on every link, and each peer notices at a slightly different time. For that moment a
  detour looks useful. So the link must be silent for `health.Freshness`, and then stay so for as long again while a third replica reaches both ends
  (`sim.TestAPauseIsNoBadLink`).
- **Not for a replica that a quorum finds slow to reach.** The first version had no such rule. On real processes, one that was starved or lost 10% of its
  packets fell silent on one link after another. The leader then sent its backlog through the only healthy followers, and p99 passed 25 ms
  in the same seconds (`sim.TestAStarvedReplicaIsNoBadLink`). Going by the verdict was wrong, since among three replicas a broken link draws one. Going by
  the replica's own lateness missed the lossy one.
- **A detour outlasts its evidence** by about 5 s, since a link that loses most packets still delivers some (`detour.TestALinkThatDeliversNowAndThenStaysBypassed`).

## What it costs, and what it leaves

The intermediary receives and sends one more copy of the log. It is never the leader or a slow replica while there is another.
Only one hop is tried, so a replica that reaches no neighbour of the leader is still cut off, and says so. [Links that are only slow](slow-links.md) came later.
