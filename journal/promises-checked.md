# The promises, checked on the final code

The checker wrote none of the product but the fixes of B870 and B871. The promises are those of [the guarantees](../docs/guarantees.md), by number, and of the other pages.

**No acknowledged write was lost, and no answer was wrong,** at `7fac2bf7` or, after the last fix, at `85ef5c35`. The machine mostly had a load of about 100 on 32 cores.

After one more fix, [B800](bugs/b800-outdated-export.md), the same 24 runs were made on new seeds at `406ad85d`, and all passed. The outside checks were not repeated.

## After the last fix, at `85ef5c35`

Every check of the next table ran again, once, on seeds 49601 to 49615. **All of them held, but for one script of promise 9.**

| Promise | Check | Result |
|---|---|---|
| 1, 2 and 4 | 1.97 million requests: 533,124 acknowledged writes, 603,701 reads, 558,889 revisions and 57,133 errors | Held |
| 3 | The same run, at 8,000 commands a second | Held: 0, 50 and 50 ms, with no failed call |
| 5 | 294 recoveries, 136,489 answers after a start, 19 restarted majorities and 15 replaced members | Held |
| 6, and locks | 7,568 leases lasted, 4,184 abandoned ones ended, and 20,217 locks were kept | Held. One ended late after an outage, within the documented lag. |
| 7 | 9.2 million events and 225,968 notices | Held |
| 8 | 142,620 checks | None failed |
| 9 | [The outside checks](#the-outside-checks) | **B65 showed once** |
| The other pages | As below, with two upgrades and six salvages | Held |

The outside checks printed last:

    2 of 104 bugs show, 3 not run: B61 B65 (B5) (B23) (B38)
    abuse: 0 of 18 still succeed, 18 held, 0 could not run

B61, B5, B23 and B38 are [as before](#the-outside-checks), and what stands in for each held again.

**[B65](bugs/b65-session-flood.md) held at `e153f93`, and showed here.** Beside a flood of sessions, 1 of 284 puts ended with an unknown outcome, as too old to be retried. The run was starved of processors: its flood reached 28,000 a second.
Three more runs on that commit and three on earlier ones, with floods of 96,000 to 158,000 a second, had no failure in 1,133 puts each. Nor had one starved run at `69d81463`.
B65's fix leaves such an outcome when a copy of the write is lost. That would fit, but the cause was not traced.
`e153f93` and the final code then ran side by side eleven times, five of them confined to four shared cores. Neither failed a put. The script counted only three and four of those runs, since the other floods were too slow for it.
None was as starved as the run that failed, so this shows neither a regression nor its absence.

## Promise, check and result, at `7fac2bf7`

Unless a row says otherwise, its counts are of 15 [recorded runs](#how) of 40 to 150 s, on new seeds (49501 to 49515). They had 2.27 million requests and 682 faults. One used the race detector.

| Promise | Check | Result |
|---|---|---|
| 1. Durability | 641,559 acknowledged writes are in one history, through 30 power cuts of all replicas. Another run, with its own model, cut the power on ext4. | Held |
| 2. Linearizable | 706,166 reads agree with the model; 2.29 million checks of real-time order | Held |
| 2. Exactly once | Each of 670,811 revisions has one cause. 21,032 repeats got the first result. 95,857 writes that were said not to have run had not. | Held |
| 3. A slow minority | One outside run at only 8,000 commands a second, with three pairs of faults, each including the leader: slow syncs, starvation and loss | Held: p99 was within twice its healthy 8.7 ms after 0, 150 and 100 ms, and no call failed. [The larger target](larger-target.md) has the misses at higher rates. |
| 4. Never wrong | 70,223 errors are true, and 12,283 hashes agree, with majorities slow, cut off and dead | Held |
| 5. Old and empty disks | 42 rounds of amnesia, and 114 other empty, old or damaged disks. 154,226 answers that need no quorum are no older than their replica's start. Nobody answers with a majority emptied, or with one absent after a reboot of all. | Held |
| 5. A restarted process is no old disk | 16 times, a minority was dead while some or all of the rest restarted | They served without it |
| 5. Changes of members, `accept-risk` and restores | 11 members replaced, with 16 power cuts of all amid that. Apart from the recorder: 104 of the operator's procedures in random order, and 302 faults beside changes of members and 19 accepted risks | Held |
| 6. Leases | 7,920 lasted as promised, and 4,383 abandoned ones ended. Each of 228,719 renewals got its own answer. | Held. One ended late after an outage, within the documented lag. |
| Locks and elections | 23,540 went to the head of their line and were kept; 30,124 observed leaders | Held |
| 7. Watches | 11.5 million events and 225,174 notices. 1,040 ended as compacted, each with cause. | Held |
| 8. No remedy does harm | Clients of four kinds, most with one endpoint, beside a slow minority for about 3 s at a time: 149,880 checks of calls, watches and leases | None failed |
| 9. No one client | [18 kinds of abuse](#the-outside-checks), and the scripts of B58 to B65 | Held, but see B61 below |
| [Upgrades](../docs/upgrades.md) | Two runs in which each start took either program, and then a roll and a finalize beside a power cut. The older was `69d81463`, or a build without the newest cluster version. | Held |
| [Backups](../docs/backup.md) | 742 checks that one verifies, or has every earlier write | Held |
| A salvage has every acknowledged write | After power cuts under load, a random majority's folders were salvaged, restored and read at past revisions | Held in four of five. The fifth was not read, by [the recorder's mistake](#what-it-found). With that mended, eight of eight. |
| A salvage refuses hollow history ([B730](bugs/b730-shed-history-spreads.md)) | A real replica with 700 MB of history shed some to fit 600 MiB, and saved that. The others then refused a transaction for reading it. | Held. Its folder alone was refused. No salvage had the refused key. |
| [Forwarding](../docs/etcd.md#when-a-replica-is-behind) | 31,733 serializable reads and 46,992 Status calls are no older than their replica's earlier answers; 21 spells of forwarding | Held |
| [A list keeps its revision](../docs/history.md) | 356 paged lists, 21 of them longer than 6 s. One of their two runs kept 5 s of history. | Held |
| [Permissions](../docs/security.md) | 9,588 checks after revocations. 24,571 calls against a model. Six users shared watches at a relay, and five lost the right in five ways. `top` showed nothing in 379 tries without root. | Held |
| [The same as etcd](../docs/etcd.md) | 3,247 responses and 268,598 events through a relay, beside a real etcd | The same, but for the documented leases of keys-only ranges, and 20 requests over a stated limit |
| 1, 2, 4, 5 and 7 with mutual TLS | `steadyhand lab run random --seed 49512 --secure --rate 2000 --duration 90s` | No violation. 8,036 calls failed, 5,148 of them unsent. |

## The outside checks

Two sets of scripts, written before the fixes and not part of the project, stage earlier bugs and abuses on real processes. At `7fac2bf7` they took 19 and 4 minutes, and printed last:

    1 of 104 bugs show, 3 not run: B61 (B5) (B23) (B38)
    abuse: 0 of 18 still succeed, 18 held, 0 could not run

171 of the first set's 176 scripts held. The other five gave the same at `69d81463`.

| Script | Why | Instead |
|---|---|---|
| B61's flood, which held at `e153f93` | Its proxy parses the peers' frames, and stalls on a message that comes in parts. Its control fails too. | A copy that knows those frames. At a low priority on the overloaded machine it **failed**, with 2,027 of 20,000 puts. At normal priority none failed in three runs of three, with medians of 5 to 9 ms. |
| One of B5's | The same proxy | The same copy: held |
| B23's two, which could not run at `e153f93` either | `accept-risk` now asks for a yes. Given one, it refuses or succeeds, and so leaves no word to lapse. | `lapsed-risk-late-vote` and `lapsed-risk-late-report` of `replica.TestScripts` pass |
| One of B38's | It needs `--skip-command` | That mechanism [was deleted](offline-salvage.md) |

## How

A recorder, which is not part of the project, ran the unchanged program as one, three or five replicas and two relays, on one overloaded machine. Its clients were Steadyhand's, etcd's, plain gRPC and JSON, the last two with and without names for their writes.
Each answer was replayed on a model of etcd at the revision that it named, and that revision was held to real time. Every revision had to have exactly one cause.

The faults overlapped: kills, stops, pauses, CPU quotas, loss, resets, one-way and whole partitions, power cuts that tear what is not synced, replaced members, and slow, full, failing, damaged, old and empty disks.

**As it stood, the recorder would have missed much.** Its links took no time, so no follower was far from its leader. Its power cuts left the restart record in place. It had no TLS and no upgrades, and few renewals or watches that a relay could join.
All of those were added, with late and narrow links, paged lists, salvages, and clients that must lose no call. So was *amnesia*: a bare majority commits, a minority of it goes back to an old disk, an empty one or an earlier machine,
and the rest of it is out of reach while the others return.

To see whether it now notices a breach, 13 bugs were planted in `69d81463`, one at a time. Each was caught in its one run, of 15 to 60 s.

| Planted bug | Caught as |
|---|---|
| A leader's reads ignore what it has released; a poll ignores the voters' indexes | Answers out of real-time order |
| A far follower commits on one voter's word | Lost writes |
| An old disk is trusted; the restart record always agrees; a follower alters a copied batch | Two histories |
| A forwarded hedge has no identity | A revision without a cause |
| A replica forgets what it has forwarded | Serializable reads that go back |
| A moved watch skips; a merged watch drops a response | Missing events |
| A relay gives a renewal its neighbour's answer | Wrong answers to renewals |
| History is trimmed early | Lists that lose their revision |
| A salvage takes the worst log | A salvage that lacks an acknowledged revision |

## What it found

| | |
|---|---|
| [B871](bugs/b871-relay-wait-wraps.md), fixed | Behind a busy relay, abandoned leases ended up to 5 s late. Four recorded runs failed for it. |
| [B870](bugs/b870-salvage-runs-refused-write.md), fixed | A salvage could run a write that had been refused, and not list it. Found by reading. |

Reading fan-out, direct commits, polls, the state loop, the restart record, sets of renewals, pooled watches, retention and forwarding found nothing else.

**Three alarms were the recorder's.** In the first two it was stricter than the documents. Each of those checks was given the documented exception before the two final runs, each of which used the first once and the second never.

- Two abandoned leases were 3.0 and 3.6 s late, beyond an outage of 2.6 s that had just ended. The check allowed 2.5 s. For 6 s after a stall of over 500 ms it now allows that stall's length more, up to the documented lag.
- Three serializable reads were older than an earlier answer of their replica. Its log showed that it was cut off during all three.
- At `7fac2bf7`, one read of a restored salvage was hung up on. The recorder had not waited for the replica to say that it was ready ([B226](bugs/b226-ready-too-soon.md)). It now does, and that run was made once more.

## Not tried

- Separate machines, real disks that lose power, clocks that drift or jump, and states over 1 GB.
- Promise 3 at its target's load, and promise 8 under faults that last, or with clients in other languages. etcd was not run under the same faults.
- More than about 3,000 recorded requests a second, or a few dozen watches in a relay's pool. Limits on memory, beyond the outside checks.
- Recorded watches and leases across a restore or `accept-risk`, since the recorder cannot follow the revision's jump.
- Stored data from before `69d81463`, import and export, the packaging and the monitoring, which only their own tests cover here.
- The triggers of the [known issues](../docs/known-issues.md).
