# Relays, or replicas without a vote

**Problem.** 40,000 clients hold 80,000 connections. A process gets 20,000 descriptors, and with two replicas slow three must hold them all.

**Options,** four of each, on machines of 4 cores in front of the same five replicas: 3,000 clients, 60,000 mixed commands a second on 2 GB, `f8ae6d7`, one run each.
The replicas without a vote were ordinary learners, with their limit raised from one to four in a private build. So they were **fed by the leader**. Feeding them from followers was
not built: it would move the extra bytes below to the followers, and add a hop.

| | None | Relays | Learners |
|---|--:|--:|--:|
| Healthy p50, p99 in ms | 6.4, 13.5 | 7.3, 13.4 | 9.4, 34.9 |
| A member's cores | | 2.0-2.1 | 2.2-2.5 |
| A member's MiB | | 300 | 3,550, and a disk |
| A follower's cores | 2.0-2.9 | 1.9-2.2 | 1.4-1.9 |
| The leader's MB/s out | 114 | 113 | 199 |

**Choice: relays.** Each learner takes the whole log, 25 MB/s here, so the voters' cost grows with the tier, and each must copy 2 GB before it serves. Learners do spare the followers more,
since they answer reads themselves. Relays also hide a fault: at a verdict a few links move, not thousands of clients.

**Merging watches.** Every watch starts on a stream of its own, so that a replica checks its credential and its start. It joins another once both have caught up, and the other has had no
event since its place. A client that stops reading leaves the shared stream and later reads history, so the relay queues nothing for it. A stream with several watches is passed on as it is.
Its progress answer needs one revision for all of them, which separate feeds might never agree on (only reasoned about). [Pools](watch-pools.md) have since replaced this.

**Finding members** is automatic only when the endpoints are a majority under their advertised URLs. Always following would pull clients off the relays, and hand out addresses that fail behind a NAT.

**Pacing a reconnection** was not compared with doing nothing at scale. With it, 40,000 clients still had 7 bad seconds.
