# A check of the fourth version

**No lost write and no wrong answer was found at `7a51bb65`.** Two promises were broken. A slip on the command line put a password in the audit log ([B2040](bugs/b2040-password-in-the-audit-log.md), fixed).
A sudden flood of starved replicas still costs leases ([B2041](bugs/b2041-flood-still-costs-leases.md), open). A model that wrote none of the code did this check, and every verdict is model-labelled.

## How

Real replicas and two relays ran on disks that lose what was not synced. A recorder, which is not in this repository, kept every request and answer of native, etcd's, gRPC and JSON clients.
It replayed each answer on a model of etcd at the revision that it names, held that revision to real time, and required exactly one cause for every revision.

17 runs of 30 to 150 s had 2,441,162 requests, 632,508 revisions and 23,388 watches. Their faults were kills, pauses, partitions, loss, resets, power cuts of one or all, and slow, full, old, empty and damaged disks.
The machine's load average was 20 to 115, so nothing here is a timing.

## Promises

| Promise | Source | Check | Result |
|---|---|---|---|
| An acknowledged write survives any minority's faults, and a power cut of all. | Brief; guarantees | 496,629 acknowledged writes each own their revision, and every replica gives its whole state at the end. | Held. |
| Reads and writes are linearizable, and a slow or cut-off majority answers nothing wrongly. | Brief | 1,771,468 checks of order; 686,239 reads and 43,540 errors replayed. | Held. |
| A retry is applied exactly once. | Brief | 16,755 repeats got the first result. 100,153 writes of unknown outcome had run, each once. | Held. |
| An old or empty disk catches up before it answers. | Guarantees | 213,702 answers against what was known when their process started. | Held. |
| A renewed lease lasts, and an abandoned one ends. | Guarantees | 6,502 and 3,155 leases. | Held. |
| An overload costs Steadyhand's clients no lease. | Overload | 1,500 holders beside a flood of replicas with a tenth of a core, twice. | **Broken: B2041.** 496 and 50 expired. |
| A watch is ordered and gap-free, or says why it ended. | Guarantees | 6,054,504 events and 198,270 progress notices. | Held. |
| A lock has one holder, in order. Revoked rights end. Backups are current. | etcd; security; backup | 16,319 turns, 6,136 answers and events, and 698 checks of backups. | Held. |
| A call that the waiting room reports as not applied never is. | Overload | 65 surges of up to 5,000 calls a second, on slow disks or narrow links, beside faults. 122,660 puts were refused, 55,343 timed out and 68,353 were cancelled, all with no `UnknownOutcomeError`. | Held: none appeared. |
| Calls that wait are applied once and in real-time order, although fresh ones go first. | Overload | The 126,226 puts and 107,275 reads of those surges that were answered. A third of the unknown outcomes were retried by identity. | Held. |
| No call is refused before its deadline. | Overload | 142,025 refusals in those surges. | Held. |
| The disk's owner and small disks cost no answer, and replicas recover. | Disks | Three runs on disks of 110 to 400 MiB and 40 MB a second, one with the rate stated. In some, another program took the room, or the rate fell to 2 or 6 MB a second. 35 writes met a full disk. | Held. The longest recovery took 22 s. |
| The link's owner loses and reorders nothing. | Overload | One run with `--link-mbit=40`, where work waited for the link in 288 of 532 samples. Two with a shaper of 80 to 300 Mbit/s that all shared. | Held. One recovery amid surges took 41 s. The shaped run that was sampled never showed a measured rate. |
| All of the above holds amid swaps, and each swap ends. | Operations | 109 swaps among three or five voters, 11 of them unasked, and some with users. 129 episodes of faults, 98 of them just after a swap was accepted: kills of some or all, power cuts, and old or empty disks beside partitions. | Held. None was abandoned. |
| A prefix never passes its quota, and only a call that would pass it is refused. | Quotas | 86,871 changes and 1,364 refusals, against the usage at each revision. | Held. |
| `quota list` is exact and linearizable. | Quotas | 7,547 lists, beside expiries and large deletes. Only one was seen while being counted. | Held. |
| A user has at most its leases, and about its rate. | Quotas | 3,292 checks of a limit of 12. 40 clients shared a rate of 100, and were refused 34,994 times. | Held. The busiest 10 s had 1,165 writes, against 1,100 with the burst. |
| A quota survives a restore. | Quotas | One backup of 12,000 keys, with room for one more. | Held. |
| Every audited write has a line, or lies in a gap. | Quotas | 167,128 writes. 2,550 had only a gap or an `unknown` line at that time. | Held. |
| Lines are true, and name the right user. | Quotas | 196,344 changes against their revisions, and 144,310 users. | Held. |
| Gaps are recorded. | Quotas | 236 starts. On a full disk, 120 writes gave 45 lines and a gap of 75. | Held. The manual now says that a file which is rotated after a crash gets no gap. |
| Keys are escaped, and can be recovered. | Quotas | Keys with newlines, escapes, quotes, invalid UTF-8, overrides of direction, and 1,500 bytes. | Held. |
| No value, password or token is logged. | Quotas | Every value and password had a marker. Bad logins, bad tokens, passwords in URLs and slips of the command line were tried. | **Broken: B2040.** Otherwise held. |

**The checks can fail.** With every unknown outcome of a surge recorded as "not applied", 10,494 revisions had no cause. No fault was planted for the checks of quotas or of the audit log.

**One run raised an alarm:** five writes had no audit line. Every disk had stalled, so they were seen 10 s after they were sent, where the recorder looked back 4 s.
Of the four that it printed, three were looked up: two had `unknown` lines, and one's client had been at a replica that was then killed, and left a gap. The recorder now looks back past a stall. That run was not repeated.

## The scripts of earlier bugs

These outside scripts had not run whole on this code.

| Scripts | Last line, unchanged |
|---|---|
| Bugs from B900 on: 53 scripts | `2 of 46 bugs show, 4 not run: B1531 B940 (B1503) (B941) (B942) (B944)` |
| Earlier bugs: 175 scripts | `2 of 103 bugs show, 12 not run: B57 B75 (B5) (B6) (B23) (B33) (B36) (B40) (B61) (B65) (B299) (B303) (B304) (B305)` |
| Bad input and floods | `abuse: 0 of 18 still succeed, 18 held, 0 could not run` |
| Kubernetes' control plane | `kube: 10 passed, 0 failed` |

| Bugs | Why | Then |
|---|---|---|
| B57 | **A real failure.** | It showed again, and is B2041. |
| B75, B1531 | An import and a restore rightly jump, unless given `--keep-revisions`. | They hold with that flag, and a bump for the restore. |
| B5 (one of two), B299, B303 to B305 | They clear the environment, and the program rightly wants `ETCD_TRUST_PEER_NETWORK`. | They hold with it. |
| B5 (the other), B6, B33, B36, B61 | Their proxy takes a frame's checksum for a length. | All seven hold once it reads the frame's kind. |
| B1503 | The replica now restarts itself at the flipped bit, which the scripts do not expect. | Both hold once they allow that. |
| B40 | `mkfs.btrfs` was missing. | It holds. |
| B940 to B942, B944 | Probably starved. Five found the cluster unwell before their fault. In B940's, every replica's syncs took over 40 ms. | On a second try five held, with a healthy p99 of 52 to 119 ms where they give one, which shows little. **`relapse-delay` has not run.** |
| B65 | Starved: it made only 25,451 sessions a second. | **It has not run.** |
| B23 | They need an `accept-risk` that is taken and then elects nobody. With `--yes`, one was refused and the other elected a leader. | **Neither has run.** |

## A lead

On the busy machine, with no delay on the links, standbys got a verdict as they joined and kept it: "behind" by 8 to 27 ms, and "cpu", in turn. The voters beside them were mostly healthy.
So every swap was refused in two runs, and for the first 85 s of a third. With a delay of about a millisecond, which earns a leeway, swaps went ahead.
A standby is allowed nothing for its extra hop, which may be the cause. The simulator's busy and noisy machines did swap, so this check opened no bug. It was passed on, as B2000.

## Not checked

- Every promise of latency, throughput or memory, and so the brief's 5 s.
- TLS, upgrades, `accept-risk`, salvage, and a store at its size limit with its reserve. No run reached that limit.
- The link's rate as measured from a device, and disks of a realistic size.
- Zones, sidecars, chains of relays and the archive, which came later.
