# An attempt to break direct commits, fan-out, messages in parts and forwarding

The tester wrote none of that code. The machine was overloaded, so no latency here means anything.

The recorded runs used real processes, with a proxy that delayed each replica's peer port by its own 0 to 10 ms. Each answer was replayed at the revision that it named, and that revision was held to real time.
The recorder is not part of the project.

| Promise | Check | Result |
|---|---|---|
| 1, 2, 4, 5, 7, with near and far followers | 76,516 recorded requests, with users, TimeToLive and hedges, and one delay that kept changing. 45 empty disks, 38 old ones, partitions, power cuts and a change of members. | Held. |
| 2: what a far follower commits first is seen at the leader | Three replicas. The leader does not hear one follower, and the other's disk is slow. 61,365 requests. | Held. With the leader's wait for released entries taken out, 366 answers broke real-time order. |
| 2, while the lead moves | The lab, with 3 ms on every link, 15 changes of leader, and 60,730 records. | Held. |
| The seeds reach these paths | Of 200 of `TestSeeds`, 101 polled, 102 released entries, and 135 had appends with gaps. | They do, but each seed has one latency for all healthy links. |
| 1, 2, 4, 5, 7, across zones | So `sim.TestSeedsAcrossZones` is new. 2,000 seeds, half with changes of members and a third with users; 1,947 polled. | Held. |
| 5, `accept-risk`, TimeToLive and tokens | The simulator's scripted tests, built with `DirectFrom` at zero. | 34 passed before a limit of 100 s ended the run. `TestAnAbandonedRosterIsNotKept` failed only for not reaching its case. |
| 2, with large batches in parts | The lab, with TLS, values of 60 kB, links of 8 Mbit/s, a kill, a wipe and a rollback. Each command came 3.7 times. | No violation in 1,746 writes; one key of 67 was undecided. 25 calls failed, with up to four of five replicas faulty. |
| Malformed input | The fuzzers of entries, connections and peers' messages, for 12 to 15 s each. The last barely got past its corpus. | Nothing. |
| 2, 7, across both switches, and no loop | A build whose replicas all begin or stop forwarding every 370 ms. Three recorded runs under faults: 223,282 requests, 1,584 watches and 1,040 spells of forwarding. | Held. But all three **failed the check of Status**; see below. |
| 5: an emptied replica answers nothing until it has caught up | Real processes, behind a narrow link. | **Broken**, and fixed: [B590](bugs/b590-borrowed-health.md). |
| Hashes and health speak for one replica | The same. | **Broken**, and fixed: B590. |
| 7: progress does not go back | Two hubs behind a switch. | **Broken**, and fixed: [B591](bugs/b591-progress-goes-back.md). |

**Status.** Its revision was promised to be no older than any answer of that replica's. A forwarded answer is newer than the replica's state, and Status is how an operator sees that lag.
At first the promise in docs/etcd.md was narrowed, which was the wrong way round. It is back (B439): Status's revision counts forwarded answers, and its applied index and `steadyhand status` show the lag.
The test is `forward.TestStatusIsNoOlderThanAForwardedAnswer`.

**A wrong guess.** Unequal delays alone were expected to expose a leader that ignores what it has released. Two runs with that bug planted were clean. On ordered links the acknowledgements
reach the leader before the answers to its read's heartbeat, so it takes a cut link and a slow disk together.

**Changed tests.** B435's test has the old load, seed and limit. The tests of tools now drop one warning of etcd's client, so they no longer notice that a call was passed on; exit codes and all other output are still compared.
The tests of paused watches went with that mechanism.

**Not tried.** `accept-risk` and forks on real processes. A removed or forked replica that is forwarding, beyond reading the code and the removals in the recorded runs. Writes of megabytes.
The lab puts one fault on a replica at a time, so it skipped six faults while all links were delayed.

## Repeated after the last fixes

Another tester, who wrote none of the fixes, made these runs on a busy machine. Each had three minutes of faults, but the last, which had one.
The recorder's had five replicas and two relays. It has no TLS, so that run used `lab run random --seed 81403 --secure --rate 2000`.

| Seed | Commit | Set-up | Requests | Result |
|---|---|---|---|---|
| 81401 | `a0abad05` | Users turned on and off, compaction, short history, changes of members | 285,348 | Held. |
| 81402 | `71471a2b` | Large values and deletes, compaction, `--link-mbit 20` | 352,318 | **Broken**: 18 of 10,368 Status calls gave a revision older than an earlier answer (B439). The four that were printed fell in spells of forwarding. All else held. |
| 81403 | `39faef61` | The lab, with TLS and a user | 614,524 records | No violation; 10 keys of 193 were undecided. 14,359 calls failed, under faults that at times took every replica. |
| 81404 | `39faef61` | Large values and deletes, users, changes of members, `--link-mbit 20` | 336,765 | Held, but with the check of Status eased to the narrowed promise, so it says nothing of B439. That easing was discarded. |
| 81402 | `ccb03aaa` | As before, with B439's fix and the original check | 341,125 | Held, with one spell of forwarding. |
| 81405 | `b882d897` | Large values, compaction, `--link-mbit 20`; only resets and slow syncs | 123,168 | Held, with two spells of forwarding. |

Three spells are thin evidence for B439 beside its own test. Only the last run has B437's final form, and it emptied no disk.

**B438's changed client.** With the old choice, none of seed 470's 97 copies went to the only member, though it led and no verdict hid it. Now it answers the first that it gets, the 50th.
The limit, the seed and the checks are the same, so the test is as strict.
