# Tests of proxies, upgrades and slowness, and attempts to break their fixes

Three independent tests ran on real processes at `e33ab5f9`, after [those of restarts, disks and logins](check-of-restarts-disks-and-logins.md).
The machine's load average was 100 to 270, so only gross effects on time were judged.

| Part | Covered | Found |
|---|---|---|
| Slowness in new shapes, and a record against the promises | 93 runs; 3.78 million recorded requests, all clean | B1221 to B1223, B1260, B1282 |
| Other languages, proxies and Kubernetes | Go, Node, Python, JSON and Patroni behind four proxies, with IPv6, Unix sockets, TLS and users: 193,183 calls and 80 faults | B1220, B1300, B1321 |
| Rolling from `cae2f07e` with TLS; states of 1.1 and 4.3 GB | 3.65 million requests, 1,022 changes of program, 85 changes of members | B1301, B1320. No write was lost. |

Six more then tried to break the fixes, for 20 to 35 minutes each.

| Fixes | Found |
|---|---|
| B1120 to B1122, twice | A failed `accept-risk` could erase a floor and allow two majorities, or shut members out. Those are mended. B1248 to B1250 are open. |
| B140, B1200, B1260 and B264, twice | Eviction undid an Unlock and a Proclaim, failed live waiters, and let two candidates lead. It is now only for Lock, and [two narrow faults of it](bugs/b140-unanswered-join.md#two-faults-of-eviction) were mended later. B1260's first fix overstated a lease, and was replaced. |
| B951, B1064, B1101, B1300, B1321 | B1322, B1323 and a lapse in B1064's fix, all mended; B1302. B1321's fix was undone. |
| B67, B1033, B1135, B1280, B1281, B1283 | A hung `Watch` and a stop on a tight disk, both mended; B1284. The fixes of B1033 and B1135 were undone. |
| B66, B230, B1040, B1041, B1220, B1221, B1223, B1282 | The fixes of B1220 and B1282 were incomplete, and were extended. B1324. |
| B56, B84, B129, B1087, B1103, B1105, B1138, B1165, B1222, B1240 to B1243, B1320 | Only read, or not reached by the load |
| B1302, and the last changes for B140, B1220, B1282, B1322 and B1323 | Not tried |

## Leads that were followed

| Lead | How it was tried | Fate |
|---|---|---|
| A relay forgot its revisions whenever a link connected. No watch had begun early in 2,829 tries. | A proxy held one link back until a follower had missed a put. | Real: [B1400 to B1402](bugs/b1400-relays-floor.md). The last is open. |
| Since B1137's fix, a restart with less memory peaked at 475 MiB, over its budget of 439. | Three replicas took up to 800 MB, in values of 32 bytes to 20 KB. All were restarted in cgroups of 488 MiB, five times, and once of 300. | Within the promises, which do not count the page cache. None was killed, all served within 8 s, and the sampled values were right. In 488 MiB, the resident size peaked at 511 with the mapped files, and anonymous memory at 256. |
| A killed export leaves its `.part` folder. | Exports of 300 MB got SIGINT, SIGTERM, SIGHUP, and SIGKILL in each of the two phases. | Within the promises. No result appeared, and each next export worked. The last was compared with an undisturbed one, and was identical. SIGHUP and SIGKILL leave their parts, which the manual now says to delete. |

## Leads

- After interrupted risks, two voters and a learner were once shut out. The cause is unknown. After B1342's fix, 500 simulated clusters with a learner and interrupted risks shut nobody out.
- A member that runs `cae2f07e` stays behind after a live move is undone (now B1348). A forked founder still called itself healthy 8 s after a heal.
- Behind one balancer with no health checks, a frozen follower cost about 3% of leases of 10 s. On etcd it cost 20%. That is now [B1360](bugs/b1360-one-balancer-frozen-replica.md).
- Abandoned leases again outlived the checker's allowance amid outages, twice, by under a second. [The documented lag may explain that.](held-up-renewals.md)
- Large `prev_kv` answers sometimes hang behind HAProxy with TLS.
- With every peer link down for 1.5 s in every 3, all leases were lost, in one run. [Such losses were within the promises when repeated.](#every-peer-link-down-half-of-the-time)
- Not run: Java, Lua, Ruby, Perl, C++, Envoy, systemd itself and a kubelet.

## Every peer link down half of the time

That lead was tried again at `a3712bb4`, with three real replicas and 100 clients that each kept one lease alive. The links were down for 1.5 s in every 3.
Each cell is the leases that expired in one run, and Steadyhand's had one with each Go client.

| While a link is down | TTL | For | Steadyhand | Longest time between two puts' answers | etcd 3.7.4 |
|---|---|---|---|---|---|
| A proxy closes its connections | 10 s | 30 s | 0 | 1.7 s | |
| A proxy holds its bytes | 10 s | 30 s | 0 | 2.6 s | |
| The same | 5 s | 60 s | 0 | 2.6 s | 100 |
| The kernel drops its packets | 10 s | 90 s | 0 | 6.0 s | 100 |
| The same | 5 s | 90 s | 100 | 6.0 s | 100 |

With dropped packets, some spells of 1.5 s passed with no put answered, probably because TCP's resending and an election used them up. `KeepAlive` gives up after a TTL without an answer, and had done so for every lease that expired.
The cluster ended none that was still being renewed: each run also had ten whose holders kept asking with `KeepAliveOnce`, and all of those lived. No majority was in touch, so that is within promises 4 and 6.
