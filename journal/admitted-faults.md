# The fate of each fault that `cae2f07e` admitted outside its known issues

A review collected seventy from the manual and the journal, and numbered them from K1. The judgments are model-labelled.

| No. | Fate | Why |
|---|---|---|
| K1 | fixed where there is evidence, but for B1023 (open with its test); the rest shown impossible | Any voter's record, flags or an earlier call now holds up the election (B901, B902); with none, it is the same run as a sole member's reboot. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K2 | fixed where there is evidence; the rest shown impossible | Emptied founders whose records show other members wait for a call, `init` or `accept-risk`; with no record it is a first start. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K3 | shown impossible | A machine restored with its memory cannot be told from a paused one. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K4 | fixed | B903. [b902-flags-ignored](bugs/b902-flags-ignored.md) |
| K5 | fixed | A bump beyond the clock is refused: [B904](bugs/b904-bump-ahead-of-clock.md). |
| K6 | fixed, but for B1024 (open with its test) | B1021 (the client checks for a starting member) and B1022 (writes in flight end with their history); the loss itself is the risk that the operator names. [b1021-gaps-in-accept-risk](bugs/b1021-gaps-in-accept-risk.md) |
| K7 | within the promises | `--trust-disk` is chosen by name. A majority of old disks now waits if any voter's record knows of a commit that none holds; with no record it is a power cut. [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md) |
| K8 | fixed | Reproduced (216 of 8,551 forwarded, 107 of 3,332 at a relay), then none. [b1050-watch-before-own-write](bugs/b1050-watch-before-own-write.md) |
| K9 | fixed | The stale fallback is deleted; shown by a package test, not met again on real processes in seven runs. A relay's serializable read may still be stale, as it asked. [b1051-read-before-own-write](bugs/b1051-read-before-own-write.md) |
| K10 | within the promises | A sort target with no order and a limit gives etcd's own answer, which the differential test requires; any stated order sorts the whole range. Not changed. [check-of-leases-and-limits](check-of-leases-and-limits.md) |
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
| K23 | not reproduced (not tried: `caches` needs a whole machine) | Not traced. |
| K24 | open with its test | B57; no new attempt. Its row now gives the larger figure. [b57-starved-overload](bugs/b57-starved-overload.md) |
| K32 | fixed | From cluster version 3 a denied or unanswered withdrawal goes by a ticket, with no credential. Skewed clocks were not staged, and a wait begun before the finalize has no ticket. [b140-unanswered-join](bugs/b140-unanswered-join.md), [b1061-voided-waiter-keeps-lock](bugs/b1061-voided-waiter-keeps-lock.md) |
| K35 | fixed in part; open with its test | In a cgroup of 512 MiB a history of large values starts, now also after a logged read of the past ([b1031-past-read-keeps-all-history](bugs/b1031-past-read-keeps-all-history.md)); millions of small changes are still killed ([b1032-small-changes-are-not-shed](bugs/b1032-small-changes-are-not-shed.md)). |
| K36 | fixed in its added part; the rest within the promises | A missed change of voters no longer stops a restarted majority, from cluster version 3 (B923). The wait after a majority's reboot is promise 5's stated price. [b923-missed-learner](bugs/b923-missed-learner.md) |
| K37 | within the promises (by reading; not rerun) | 8 GB for 2 GB of data at the brief's load is beyond the manual's 10 MB/s, and docs/disks.md says that writes feel hurried bases there; checkpointer.TestABaseEndsBeforeTheLogHasUsedItsRoom models it ([machines-in-zones](machines-in-zones.md)). |
| K38 | fixed, for memory | Three loads killed a relay in 256 MiB, and none does now ([b1030-relay-ignores-memory-limit](bugs/b1030-relay-ignores-memory-limit.md)). Raised request limits, and deep transactions changing the leader, were not retried. |
| K41 | within the promises (by reading) | A replica with less memory than its leader's history needs stops without a wrong answer, and the others serve; a new copy would not fit it either ([b730-shed-history-spreads](bugs/b730-shed-history-spreads.md)). |
| K42 | not reproduced (arithmetic only, not run) | It needs every donor short of disk and about 200 MB/s of writes, where such disks are promised 10 ([b158-endless-copy-with-leases](bugs/b158-endless-copy-with-leases.md)). |
| K44 | within the promises (by reading) | No promise covers a checkpoint's or a start's time, and the log stays under its stated limit, at which pacing ends; a quicker pacer is speed work ([late-fixes-check](late-fixes-check.md)). |
| K45, K47 | not reproduced (40 simulated runs at 2 ms; no real run) | A related miss was found and fixed (B1045), but is not shown to be their cause; [b1045-slow-replicas-fill-donor](bugs/b1045-slow-replicas-fill-donor.md) |
| K50 | fixed | B1042: a leader hands over when detours to it prove as narrow (staged in the simulator with a stream of small writes); [b1042-narrow-way-in](bugs/b1042-narrow-way-in.md) |
| K51 | fixed in part; the rest open with its test | B1043: the lossy replica no longer calls itself healthy (unit test and simulator only). Its timeouts are B1044, open; [b1043-lossy-replica-calls-itself-healthy](bugs/b1043-lossy-replica-calls-itself-healthy.md) |
| K54 | fixed | B1046: an error that only running gives settles a hedged write; "permission denied" and "no space" still wait for both copies; [b1046-hedged-error-waits](bugs/b1046-hedged-error-waits.md) |
| K11, K25, K26, K27, K28, K29, K30, K31, K33, K34, K39, K40, K43, K46, K48, K49, K52, K53, K55, K56, K57, K58, K59, K60, K61, K62, K63, K64, K65, K66, K67, K68, K69, K70 | not reached | |
