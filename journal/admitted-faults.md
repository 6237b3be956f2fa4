# The fate of each fault that `cae2f07e` admitted outside its known issues

A review collected seventy from the manual and the journal, and numbered them from K1. The judgments are model-labelled.

| No. | Fate | Why |
|---|---|---|
| K1 | fixed where there is evidence; the rest shown impossible | B1023 is fixed: a call is stored, and two strangers in the flags are evidence. [b1023-three-former-voters](bugs/b1023-three-former-voters.md) |
| K2 | fixed where there is evidence; the rest shown impossible | Emptied founders whose records show other members wait for a call, `init` or `accept-risk`; with no record it is a first start. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K3 | shown impossible | A machine restored with its memory cannot be told from a paused one. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K4 | fixed | B903. [b902-flags-ignored](bugs/b902-flags-ignored.md) |
| K5 | fixed | A bump beyond the clock is refused: [B904](bugs/b904-bump-ahead-of-clock.md). |
| K6 | fixed | B1024: a starting member tells its peers, who refuse the risk; the loss itself is the risk that the operator names. [b1021-gaps-in-accept-risk](bugs/b1021-gaps-in-accept-risk.md) |
| K7 | within the promises | `--trust-disk` is chosen by name. A majority of old disks now waits if any voter's record knows of a commit that none holds; with no record it is a power cut. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K8 | fixed at a replica; the rest open with its test | Reproduced (216 of 8,551 forwarded, 107 of 3,332 at a relay), then none. [b1050-watch-before-own-write](bugs/b1050-watch-before-own-write.md). A relay whose links have just changed still shows it ([B1402](bugs/b1400-relays-floor.md)). |
| K9 | fixed | The stale fallback is deleted; shown by a package test, not met again on real processes in seven runs. A relay's serializable read may still be stale, as it asked. [b1051-read-before-own-write](bugs/b1051-read-before-own-write.md) |
| K10 | within the promises | A sort target with no order and a limit gives etcd's own answer, which the differential test requires; any stated order sorts the whole range. Not changed. [check-of-leases-and-limits](check-of-leases-and-limits.md) |
| K11 | within the promises | Promise 4 states it, and it takes a bug in the store first. With one planted in a real follower, that answered wrongly for 0.44 to 0.46 s in three runs, and then stopped and said why. To close the window, every answer would have to wait for a quorum's hashes. sim.TestADivergedReplicaStopsAnswering holds it to a second. |
| K12 | fixed | Relays adopt the replicas' revocation lists. [b916-revoked-through-relay](bugs/b916-revoked-through-relay.md) |
| K13 | fixed | Cluster version 3 removes those permissions: [B1000](bugs/b1000-widened-permissions-stay.md). |
| K14 | within the promises | The manual excepts first logins, and commands are not delayed. Not reproduced with 2,000 guesses on four connections (one run); by reading, hundreds of connections from the same address would still delay them. Not changed. [b780-guesses-outlive-their-sender](bugs/b780-guesses-outlive-their-sender.md) |
| K15 | within the promises | With authentication on, only a relay that the operator named is listed (native.noteRelay); with it off, any client may do anything. |
| K16 | within the promises | By reading: the manual states these limits, and a new password ends the token, its receipts and its streams. |
| K17 | within the promises | By reading: the same members and figures are on the metrics and console, which need no user, and accept-risk needs leave to write in the data folder. [b01-empty-replica-root](bugs/b01-empty-replica-root.md) |
| K18 | within the promises | By reading: holders of folders, peers and named relays are trusted by the operator's choice, a restore is asked for, and a laggard's old data goes only to reads and watches that may be stale. |
| K19 | within the promises | The manual excepts filling the quota; a check of a large lease now stops at its meter. [b915-renewal-sets](bugs/b915-renewal-sets.md) |
| K20 | fixed | exp 0 has expired, and a list that names no key replaces no namesake's. [b917-jwt-expiry-zero](bugs/b917-jwt-expiry-zero.md), [b1060-anonymous-lists](bugs/b1060-anonymous-lists.md) |
| K21 | within the promises | The operator chooses it by name, with --console-shows-keys; by reading, node.publicActivity makes no exception for loopback or a proxy. |
| K22 | fixed | A planted stall of the state loop now loses nothing (forwarding); one of the consensus loop lost 6 of 20 leases, and now none. [b1052-hung-loop-keeps-clients](bugs/b1052-hung-loop-keeps-clients.md) |
| K23 | not reached (`caches` needs a whole machine) | Not traced. |
| K24 | open with its test | B57; no new attempt. Its row now gives the larger figure. [b57-starved-overload](bugs/b57-starved-overload.md) |
| K25 | within the promises | Staged for a frozen replica: 13 of 60 leases lost, and 15 on etcd; only the frozen process could end the stream. Other languages at a cut-off replica were not staged; guarantees.md, 4, states it. [fewer-guesses](fewer-guesses.md) |
| K26 | within the promises | Staged: 24 of 40 leases of 3 s, 19 on etcd. Leases of 10 s were lost too, with one endpoint that shed for 11 s after a reboot. The client gives up, or backs off for over a TTL after the cluster is back, so they are not renewed on time. [fewer-guesses](fewer-guesses.md) |
| K27 | fixed in part; the rest open with its test | A refused login no longer ends a watch ([B1162](bugs/b1162-refused-login-ends-watch.md)). Logins queue only after every replica has stopped ([B1100](bugs/b1100-logins-queue-after-a-kill.md)). |
| K28 | within the promises | Promise 6 states both bounds, and replica.TestExpiryWaitsForWhatAFollowerHasNotRead and sim.TestOnlyALeaseBehindASilentRelayIsSparedAndOnlySoLong stage them; [fleet-check](fleet-check.md) |
| K29 | within the promises | In the simulator repeated elections over 0.8 s round trips make expiry 9 to 15 s late, and every lease ends; the lag is still not logged; [b1200-second-outage](bugs/b1200-second-outage.md) |
| K30 | fixed | From cluster version 3 a recent stall ends no lease, and the lag is at most 5 s again; [b1200-second-outage](bugs/b1200-second-outage.md) |
| K32 | fixed | From cluster version 3 a denied or unanswered withdrawal goes by a ticket, with no credential. Skewed clocks were not staged, and a wait begun before the finalize has no ticket. [b140-unanswered-join](bugs/b140-unanswered-join.md), [b1061-voided-waiter-keeps-lock](bugs/b1061-voided-waiter-keeps-lock.md). A key can still stay if its server is killed, which is open as B140. |
| K33 | open with its test | Narrowed: only a client that was tried before its JWT expired is sent away. [b1164-expired-jwt-sent-away](bugs/b1164-expired-jwt-sent-away.md). A broken link between two relays costs as much ([B1404](bugs/b1404-outer-relay-not-known-again.md)). |
| K34 | within the promises | Simulated clocks that gain 0.8% end no 60 s lease early, and 5% do, beyond the stated rate; the 32,768 changes were not staged, and can only prolong a lease; [b1200-second-outage](bugs/b1200-second-outage.md) |
| K35 | fixed | In 512 MiB a start now also survives millions of small changes, and too many keys, by keeping the rest on its disk (b1032-small-changes-are-not-shed.md). |
| K36 | fixed in its added part; the rest within the promises | A missed change of voters no longer stops a restarted majority, from cluster version 3 (B923). The wait after a majority's reboot is promise 5's stated price. [b923-missed-learner](bugs/b923-missed-learner.md) |
| K37 | within the promises (by reading; not rerun) | 8 GB for 2 GB of data at the target load is beyond the manual's 10 MB/s, and docs/capacity.md says that writes feel hurried bases there; checkpointer.TestABaseEndsBeforeTheLogHasUsedItsRoom models it ([machines-in-zones](machines-in-zones.md)). |
| K38 | fixed, for memory | Several large answers at once still killed a relay; they now wait for room (b1130-lists-kill-relays.md). |
| K39 | within the promises | Staged with HAProxy 2.6: 41 of 64 are refused, unapplied, and 42 beside a watch; none timed out. It is twice the room, a limit that docs/capacity.md states and promise 8 excludes. [b313-proxy-deadlock](bugs/b313-proxy-deadlock.md) |
| K40 | within the promises | Staged: certificates that the operator's own list forbids stop writes at the next reconnection, the log says why, and the right ones end it with no restart. [b290-renewal-with-other-name](bugs/b290-renewal-with-other-name.md) |
| K41 | fixed in part; the rest within the promises | A follower in 512 MiB followed a leader with 6 GiB through 450 MB of keys, slowly, and was not killed; an emptied one copied that state in 31 s (b1032-small-changes-are-not-shed.md). One whose overflow file is full, or whose folder is in memory, still sheds history and can meet this, as docs/history.md states. |
| K42 | not reached (arithmetic only) | It needs every donor short of disk and about 200 MB/s of writes, where such disks are promised 10 ([b158-endless-copy-with-leases](bugs/b158-endless-copy-with-leases.md)). |
| K43 | within the promises | Not staged: that program leaves no record, so its full stop counts as a reboot, and docs/upgrades.md states both the wait and the backup to take. [manual-check](manual-check.md) |
| K44 | within the promises (by reading) | No promise covers a checkpoint's or a start's time, and the log stays under its stated limit, at which pacing ends; a quicker pacer is speed work ([late-fixes-check](late-fixes-check.md)). |
| K45, K47 | open with its test | Six of twenty new random workloads missed. [B945](bugs/b945-across-zones.md) |
| K46 | not reached (it needs separate machines; not tried) | Their own TCP echo took 3 to 7 ms. On one quiet machine with round trips of 2 ms, the healthy p99 was 13 to 35 ms, so 25 is not assured between zones. [b945-across-zones](bugs/b945-across-zones.md) |
| K48 | not reached (it needs a whole machine; not tried) | It was traced earlier to the load generator's process using up its own heap, with the replicas idle, at 2.5 times the promised load. [stall-at-peak](stall-at-peak.md) |
| K49 | within the promises | A generator held to one core and asked for 250,000 a second did the like: 10 s of load took 36, and the replicas received 2% of what was offered. That record showed no violation or lost lease, though porcupine gave up on ten keys. The full-size run was not repeated. [final-runs](final-runs.md) |
| K50 | fixed | B1042: a leader hands over when detours to it prove as narrow (staged in the simulator with a stream of small writes); [b1042-narrow-way-in](bugs/b1042-narrow-way-in.md) |
| K51 | open with its test | B1044: beside etcd, two real runs failed no call where etcd failed thousands; the simulator still shows it for clients that cannot leave. [b1043-lossy-replica-calls-itself-healthy](bugs/b1043-lossy-replica-calls-itself-healthy.md) |
| K52 | within the promises | Staged three times: five replicas of 0.1 core, and 1,500 writers that offered 15,000 puts a second. 22 of 303 probes of `/health` failed, 10 of them for want of a leader. None of `/livez` did, nor any of a bystander's 307 puts. Promise 4 lets a slow majority refuse, and docs/capacity.md says "usually". In one run on etcd, 97 of 101 probes and 108 of 112 puts failed. [b211-swamp-bystanders](bugs/b211-swamp-bystanders.md) |
| K53 | fixed in part; the rest is open with its test | Shown on a real replica: the unread response gives way after 10 s and others wait, though a read with a timeout under about 15 s, or beside a very slow reader, can still fail; [b1202-unread-oversized-response](bugs/b1202-unread-oversized-response.md) |
| K54 | fixed in part; the rest open with its test (B1406) | B1046: an error that only running gives settles a hedged write; "permission denied" and "no space" still wait for both copies; [b1046-hedged-error-waits](bugs/b1046-hedged-error-waits.md) |
| K55 | open with its test | B945: a burst that nearly uses up three replicas keeps p99 over twice its healthy value. The refusals that could follow are fixed (B1153). Moving etcd's clients was not looked at here. [b1153-busy-replicas-swamped](bugs/b1153-busy-replicas-swamped.md) |
| K56 | the slow disk is within the promises; the spike after a fault is open under B945, whose test does not show it | In simulated noisy zones a leader with syncs of 14 to 120 ms stayed for 2.7 to 4.2 s, with a recovery of 0. The spike still shows in full-size real runs, but not in four simulated ones; in the simulated ones both donors' links were full. [b945-across-zones](bugs/b945-across-zones.md) |
| K57 | not reached at its size (250,000 workers need a whole machine) | On eight shared cores, 15,000 workers reconnected at once and no call failed. With 40,000, 517 did, but the generators were themselves 3.5 s late at p99, so the cause is unknown. Neither run lost a lease or an event. Relays were not stopped. |
| K58 | within the promises | By reading only, not staged again: the watch ends with its reason (promise 7), and the write is refused unapplied by a limit that the operator set; [check-of-leases-and-limits](check-of-leases-and-limits.md) |
| K59 | within the promises | Staged: 3.01 s at 400 unfinished handshakes a second. That is the bound in docs/internals/waits.md, and nothing fails. [last-changes-check](last-changes-check.md) |
| K62 | not reproduced (power cuts on ext4); its memory limit showed bugs, fixed | A lone member's keys were right after 10 power cuts in or just after shedding starts and 12 about backups, whose file stayed sound; of 20 cut restores 7 served whole and 13 did not serve. A recycled segment has only wal.TestAReaderFailsOnWhatIsReleasedOrCorrupt. Real limits gave b1130-lists-kill-relays.md and b1131-start-holds-results-thrice.md. |
| K63 | fixed in one part; the rest not reproduced (real processes; reboots only as lost records and lost unsynced data, no containers) | Two runs of one member made two majorities (B1117). Full runtime folders, old disks and accept-risk with users held. [b1117-two-runs-two-majorities](bugs/b1117-two-runs-two-majorities.md) |
| K64 | not reproduced (five voters with peer TLS, rolled from the real cae2f07e, back and forward, once) | None of 2,420 puts was lost or read stale. [upgrade-check](upgrade-check.md) |
| K67 | not reproduced (one rolling restart with mutual TLS, at 1,500 commands a second) | It failed no command and lost no lease. The sweep, the long runs and full size were not repeated. |
| K68 | not reproduced (three backups from three members at 39 MiB/s, load 93 on 32 cores; B61's script was not rerun) | All were saved, in 3 to 9 s. [b553-bursts-outrun-backup](bugs/b553-bursts-outrun-backup.md) |
| K69 | not reproduced (those records were not kept, and separate machines were not available) | A local run with 2.2 million failed commands showed no violation; porcupine gave up on ten keys there too, and on none in a run without failures. [machines-in-zones](machines-in-zones.md) |
| K70 | fixed | The waits for locks, shown on a real relay; events already move to their user, by reading; sessions' rings and slow leaks were not tried; [b1203-waiters-stay-strangers](bugs/b1203-waiters-stay-strangers.md) |
| K31 | within the promises | On real processes a relay that gets nothing through is silent and reprieved, unless its connections are reset, when it looks killed; the limit on streams is the operator's choice, and was only reasoned about; [held-up-renewals](held-up-renewals.md) |
| K60 | fixed | Amid fragments (B1280) was staged with two real hubs in one process; the compaction during a move (B1281) shares the fix of B67, staged on real replicas with a cut-off. [b1280-moves-end-watches](bugs/b1280-moves-end-watches.md). B1280's fix caused [B1403](bugs/b1403-notice-amid-resent-fragments.md), also fixed. |
| K61 | not reproduced, in part | States of 1.1 and 4.3 GB, faults of three minutes, and a lease and a watch across a restore held. Real power loss and bad clocks were not tried. [The check](check-of-proxies-upgrades-and-slowness.md) |
| K65 | not reproduced; a full list of wanted leases is open under B56 | One run each, on real processes. Through a forwarding replica, users known by a certificate and JSON calls with a token got the right verdict in all 36 calls. None of 3,970 calls to lock and unlock failed or overlapped, as it began and ceased to forward. Members that were removed while forwarding, cut off or down served none of 36 calls, and caused no election. A flood of reads about 200,000 expiring leases did not delay a lock, but that crowd had gone within 2 s. Exports of five million keys, and of 300 MB, were whole. |
| K66 | not reproduced, in part | Unix sockets, IPv6, peer TLS and real loss held. Java's clients were not tried. [The check](check-of-proxies-upgrades-and-slowness.md) |
