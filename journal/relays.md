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

## Details beyond the manual

- A user's logins all go to one healthy replica, so only the first costs a run of bcrypt.
- Watch streams that have rested for a second share *pools* of about 500 watches, each of which is one stream to a replica. Watches with the same request are merged there,
  even if each worker has [its own credential](../docs/security.md#relays). A stream keeps its own if it has over 32 watches, one that allows fragments, or two that are alike; and for a while after it
  asks for another watch, stops reading, or gets over 32 KB a second that the others do not ([why](watch-pools.md)).
- Events that several unmerged watches get together cross the link to the relay once.
- At relays and replicas, clients that connect or leave in a crowd come behind those that are connected.
- Send SIGTERM, and wait for `/readyz` and a few seconds more before you stop the next. The relay closes its port at once, and sends its clients away at 2,000 a second, or faster if that would take over 5 s.
  It then waits up to 11 s for the writes that it has taken, and tells each client which calls those were, so one that is too busy to hear of the stop repeats the others.
- A starved relay lets all back in whenever another relay stops or dies, and then moves again those that still have another.
