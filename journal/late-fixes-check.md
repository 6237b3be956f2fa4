# An attempt to break the last fixes

No write was lost, and no answer was wrong. The machine had a load of 25 to 75 on 32 cores, so latencies say nothing. Rows use real processes, at `7522bf83` or later, unless they say otherwise.

| Fix | Promise | Check | Result |
|---|---|---|---|
| [B761](bugs/b761-log-touches-new-memory.md) | An acknowledged write outlasts a power cut | The lab on ext4, with values of 8 KB: five cuts of all three replicas, one of the leader, and a failed sync | 69,580 writes, no violation. 168 commands were not sent, since their clients were too far behind. |
| | The same, with torn pages | A recorded history on disks that lose what is not synced, but bypass the page cache: about 190 cuts, kills, and full, old and empty disks | 102,829 requests, clean. |
| [B740](bugs/b740-canary-claims-an-empty-folder.md) | A founding survives faults, and an emptied founder catches up before it answers | 133 foundings of three and five, with writers and readers, on those disks. Faults were aimed at the first write: kills, cuts of one or all, full disks, and an emptied minority | All came to serve, and none reported damage. 255 kills and cuts left a folder partly made. All 7,200 writes were kept, and no read was stale. |
| [B730](bugs/b730-shed-history-spreads.md) | Shed history reaches no answer | With one replica waiting, the leader was emptied; or a follower was, with the leader frozen. Then a costly past read, a restart of all, and a compaction | Both others gave the right old values, and agreed. The small one refused throughout, and asked to be emptied. |
| [B750](bugs/b750-behind-its-own-write.md) | A client is not shown a time before its write | 45 clients, with replicas late, deaf, starved and killed. Each watch from now also had to deliver the next write, and nothing before it | All 5,561 watches and 5,583 serializable reads were right. |
| [B632](machines-in-zones.md) | 100 MB fits in 512 MB (488 MiB) | `small-machines` twice, and twice with a follower dead for 90 s beside greedy clients | At most 342 and 357 MiB; 365 and 358. The disk reached 911 MiB of 953. The first run of each **failed**, with 1 and 6 refusals: see [B772](bugs/b772-hasty-attempts-counted.md). |
| [B633](bugs/b633-rejoins-pile-up.md) | A restarted replica rejoins promptly | In the simulator, just after a leader's long stall | **It waited up to 13.5 s:** [B770](bugs/b770-wait-outlives-the-stall.md), fixed. |
| [B760](bugs/b760-limit-sought-too-often.md) | A checkpoint takes what the disk can spare | In the pacer's model, a disk that is slow for 12 s and then takes 125 MB/s | After 20 or 40 MB/s, **the next gigabyte takes 45 to 55 s**, and took 12 to 14. After 5 or 10, about 14 s, as before. |
| [B780](bugs/b780-guesses-outlive-their-sender.md) | Only unwanted logins are dropped | Under the race detector, with pauses, 4,203 wrong logins given up within 30 ms, beside other calls, direct and through a relay | All 1,766 right logins and 1,527 puts succeeded. No race. |
| All | Every promise that the recorder checks | At `37a2efc5`, three minutes of random faults on a new seed, with users and changes of members | 351,086 requests and 3,070 watches, clean. |
| [B781](bugs/b781-turns-delay-batches.md) | The same | At `89876c21`, two minutes on another seed | 197,832 requests and 1,104 watches, clean. |
| All | Earlier bugs of recovery and deployment stay fixed | Their 30 scripts, at `37a2efc5` | None of the 23 shows. |

## The changed tests

| Test | Verdict |
|---|---|
| `h2.TestANewcomersPostponableCallWaitsForACrowd` | As strict. With 2 processors and with 32, it fails if nothing is postponed, or if that lasts 5 s. |
| `forward.TestOnlyAWriteThatWasRefusedIsForwardedAfterTheReplicaHadIt` | As strict for writes that are not hedged: it fails without each of four conditions. The hedge's own test catches an ordinary write being taken back. It has no case for the fifth, a call with a `Room`. |
| `client.TestCallsWaitToShareAPacketOnlyInABusyProcess` | As strict, but it passed without the limit on how few calls are paced, since lone calls never wait. A new case sends them in pairs, and fails without it. |
| `differential.TestAnImportedClusterPassesForItsEtcd` | Stricter, by reading: the old steps come first, unchanged. It passes. |

`sim.TestSeedsWithRanges` was failing: [B771](bugs/b771-a-path-reached-by-luck.md).

## Left as it is

- B760's ceiling outlasts a passing fault. That lengthens the log. A copy, or a checkpoint that is short of room, is not paced. It was measured before the pacer learned to ignore a first burst.
- B632 added a case to the known issue B129, a laggard beside a small disk. These runs did not pass their limit, but their keys were not at the quota.
- B730's own entry says that a salvage does not consult its guard.

Not tried: that salvage, B760 on a real rationed disk, peer TLS, and the packaging.
