# Recorded histories: promise, check and result at `d6eee1f`

An independent test ran the unchanged programs as separate processes, on one busy machine, for twenty minutes. No acknowledged write was lost and no answer was wrong. One promise about watches was broken. Numbers in the first column are those of [the guarantees](../docs/guarantees.md). The changes for B126, B142, B143 and B146 came afterwards.

**Soaks.** Seven runs of 40 to 60 s on new seeds (7310641, 7310643 twice, 7310644, 7310645, 7310647, 7310648), with one to seven voters, relays and every kind of client: 384,000 requests, all clean. Each answer is replayed on a model of etcd.
The faults were kills, power cuts, pauses, partitions, loss, resets, CPU quotas, and slow, full, failing, empty, old and damaged disks. The counts below leave out one of the two runs of 7310643. The checker caught every violation that was planted to test it.

| Promise | Check | Result |
|---|---|---|
| 1. Durability | Soaks: 67,761 acknowledged writes are in one history | Held |
| 2. Linearizable | Soaks: 127,599 reads on the model, 297,044 checks of real-time order | Held |
| 2. Exactly once | Soaks: each of 72,733 revisions has one cause; 16,120 writes said not to have run. Retries after sessions are forgotten; writes at a replica that was long cut off (B107) | Held |
| 4. Never wrong; one broken link | The soaks' partitions; 12 broken links, half with two replicas dead | Held |
| 5. Old, empty and damaged disks | Soaks: 82 recoveries; a majority emptied; unreadable sectors (B103) | Held |
| 5. Changes of members | Random changes beside 299 faults (seeds 7310642, 7310646); 38 changes in the soaks; the scripts of B5, B6, B33 and B36 | Held |
| 5. `accept-risk` with intact disks | 47,274 checks for lost writes, and 15 returns (seed 7310649) | Held |
| Operators' procedures | 118 replacements, moves, rolling restarts, wipes, accepted risks and restores, in random order (seeds 7310651, 7310652) | Held |
| Backups; clients across a restore | Soaks: 160 backups. Six restores under running native clients and a relay: old watches end with `ErrHistoryChanged`, new ones miss nothing | Held |
| 6. Leases | Soaks: 881 lasted, 393 abandoned ones ended; restarts with monotonic clocks days apart | Held |
| Locks and elections | Soaks: 4,247 turns; the scripts of B11, B55 and B68 | Held |
| 7. Watches | Soaks: 498,581 events, 28,259 notices. 4,393 watches on streams that reuse IDs, at replicas and relays, beside faults | Held |
| 7. A stream unread for 10 s yields its memory | Three unread gRPC streams hold 18 MB each, at a budget of 1 GiB, and a reader at the same address is due as much | **Broken** ([B150](bugs/b150-unread-watch-keeps-room.md)) in 3 runs of 3: silent for 35 s or more, and served after 72 s in the run that waited. With the streams read, 0 of 1. With events of 1 MB no wait passed 20 s |
| 8. No remedy does harm | 18 clients, most with one endpoint, beside slow disks, pauses, loss and broken links: 56,662 calls; 72 quiet watches and 18 lock waiters outlive their tokens | Held |
| 8. The same with stops and cut-offs | Three runs; calls may fail | Held without kills and resets (one run). With them, see the first alarm |
| 9. No one client | The flood of membership requests (B61) | Held once; see the second alarm |
| Revoked rights; limits on size | Soaks: 433 answers after revocations. Seven refusals; 72 MB in one revision | Held |
| Not checked | 3 (all timing), capacity, memory, the rest of 9, TLS, import, upgrades, `--skip-command`, status and metrics | |

**Alarms that were not counted as bugs.**

- In two runs (seed 7310662), nine quiet watches of etcd's Go client ended as compacted. Where all were traced, each followed a reset or a kill of its only endpoint, after a client's `Compact`. The client then resumes from its old revision, which the documents say is canceled as in etcd. etcd was not run beside it.
- The flood of B61 failed 22% of others' puts while it shared five cores with other runs. Its control failed too (6%), and a third run had failures before the flood began. With the other runs ended, none of 20,000 failed.

The known bugs' kinds of request and fault were in the soaks: hedged and relayed writes, late Lock calls, large deletes, compaction beside moving watches, and lost disks beside changes of members. Thirteen earlier scripts were also run again, and only the flood raised an alarm.

## Later histories

| Code | What ran | Result |
|---|---|---|
| `93a7a42` | 16 soaks on new seeds, with 2.5 million requests; 115 rounds with a lasting fault; staged cases | No lost write, and no wrong read but B5's. Found B153 to B157 and B192. B89 and B150 showed. |
| `1a2041d` | Two soaks on new seeds, with 509,000 requests, and one of 86,000 with changes of members | Clean. Staged cases found B217 to B225. |
| `bf228cc` | Ten soaks with 1.15 million requests, on 1 to 7 replicas; 119 rounds of faults amid copies; 38 runs of the operator's procedures | No lost write or wrong read. Found B231 to B239, B241 and B242. |
| `bd045c6` | Six soaks on new seeds, with 789,000 requests, and 13 staged cases | Clean. Tests of the fixes found B243 to B247. |
| `a21ef85` | 13 soaks with 1.36 million requests | No lost write or wrong answer. Staged cases found B252 to B266. |
| `8e29af4` | 38 soaks with 5.4 million requests and 4,483 faults | No lost write or wrong answer. Staged cases found B269 to B273, B276 to B278 and B280. |

## The last history, at `ac5d989`

Five soaks on new seeds (70107 to 70111), with 579,000 requests, by an independent test's recorder and checker. They had kills, power cuts, pauses, partitions, narrow and far links, small, old, empty and damaged disks, changes of members and `accept-risk`. Only `Observe` changed afterwards ([B297](bugs/b297-observer-misses-values.md)).

| Promise | Check | Result |
|---|---|---|
| 1. Durability | 129,231 acknowledged writes are in one history | Held |
| 2. Linearizable | 223,861 reads on the model, 533,029 checks of real-time order | Held |
| 2. Exactly once | Each of 136,299 revisions has one cause; 6,888 repeats; 32,646 writes said not to have run | Held |
| 4. Never wrong | 27,378 errors are true; 4,303 hashes agree | Held |
| 5. Old and empty disks; members | 56 recoveries; 45,645 answers after a start; 53 changes | Held |
| 6. Leases | 1,064 lasted, 578 abandoned ones ended | Held |
| Locks and elections | 9,750 grants; 11,532 observed leaders | Held |
| 7. Watches | 1,615,372 events, 28,459 notices | Held |
| 8. No remedy does harm | 89,515 patient calls | Held |
| Backups; revoked rights | 160 backups; 2,146 answers after revocations | Held |
| Upgrades | Folders and backups that four earlier versions wrote under load, `db2dd87` among them, have the same keys, revisions, leases and users | Held |
| Not checked | 3 (see [the costs](cost-of-the-fixes.md)), 9, restores and `--skip-command`, and the triggers of the open bugs | |
