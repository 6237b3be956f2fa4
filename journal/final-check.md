# The final check

**No lost write and no wrong answer was found at `a861fa26`,** in 13 runs with 958,845 requests and 887 faults. Twelve runs were clean. One raised [an alarm](#the-alarm) about a late expiry, which was within the promise.
Thirteen more runs, with other seeds, were clean at `35c081d3`, which lacks only the fix of B2101. They had 1,562,841 requests and 852 faults.
Two fixes came later, so [the check was repeated](#after-the-last-two-fixes), with no alarm.
A model that wrote none of the product's code did this check, and every verdict is model-labelled.

## How

The recorder is that of [the fourth version's check](check-of-the-fourth-version.md#how), and is not in this repository. It replays each answer on a model of etcd, holds its revision to real time, and requires one cause for every revision.
It now also has three zones, two archivers, and a tier of three relays under a relay and a sidecar. The clients were Steadyhand's, etcd's, plain gRPC and JSON.

Each run had three or five voters, and 50 to 100 s of faults: kills, pauses, partitions, loss, resets, power cuts of one or all, starved processors, slow links, surges, and slow, full, old, empty and damaged disks.
In 68 episodes they came just after a request for a swap. Of the 887, 93 struck the tier, and 125 the archivers. The machine's load average was 110 to 223, so nothing here is a timing. No run was repeated.

## Promises

The counts are those at `a861fa26`.

| Promise | Source | Check | Result |
|---|---|---|---|
| An acknowledged write survives any minority's faults, and a power cut of all. | Brief; guarantee 1 | About 165,000 acknowledged writes each own their revision, and every replica gives its whole state at the end. | Held. |
| A replica that fails to sync exits, and small or full disks cost no answer. | Guarantee 1 | Five failed syncs, eight full disks, and a run on disks of 160 MiB. | Held. |
| Reads and writes are linearizable, and a slow or cut-off majority answers nothing wrongly. | Brief; guarantees 2 and 4 | 619,365 checks of order. 349,301 writes, 222,093 reads and 15,630 errors were replayed. | Held. |
| A retry is applied exactly once. | Brief; guarantee 2 | 5,032 repeats got the first result. 41,890 writes of unknown outcome had run, each once. | Held. |
| A write that is reported as not applied never is, and none is refused before its deadline. | Capacity | 133,276 such writes, and 41,493 refusals in 25 surges. | Held. |
| An old or empty disk catches up before it answers, and the cluster recovers. | Guarantee 5 | 71,607 answers against what was known when their process started. 200 recoveries, with 33 copies of the state. | Held. |
| A lease lasts as long as it was promised. | Guarantee 6 | 4,662 leases. | Held. |
| An abandoned lease ends. | Guarantee 6 | 2,108 leases. | Held, with [one alarm](#the-alarm). |
| A watch is ordered and gap-free, or says why it ended. | Guarantee 7 | 19,028 watches, 1,518,416 events and 115,496 progress notices. | Held. |
| A lock has one holder, in order. Revoked rights end. Backups are current. | etcd; security; backup | 4,003 turns, 1,684 answers and events, and 394 checks of backups. | Held. |
| All of that holds amid swaps, and each swap ends. | Standbys | 32 swaps, five of them unasked. | Held. None was abandoned. |
| All of that holds while members change, during an upgrade, and after a restore. | Recovery; upgrades; backup | Nine members replaced, with 13 power cuts of all amid that. One rolling upgrade from a build of the previous version, and one restored cluster. | Held. |
| No swap gives a zone a quorum, and losing a zone loses nothing. | Zones | 40 swaps were refused for it, and 1,186 lists of members were read. A zone was frozen, cut off or lost 18 times. | Held. |
| Chains of relays and sidecars change no answer, and lose no event. | Sidecars | Four runs, in which three clients in eight went through the chain, and two of the tier could fail at once. | Held. |
| A prefix never passes its quota, refusals are true, and `quota list` is exact. | Quotas | 23,729 changes, 400 refusals and 2,741 lists, against the usage at each revision. 2,135 checks of a user's leases. | Held. |
| Every audited write has a true line, or lies in a gap. No secret is logged. | Quotas | 39,657 writes, of which 2,332 had only a gap or an `unknown` line. | Held. |
| The archive resumes, verifies, and restores any moment that it lists. | Backup | Five archives, with six recorded gaps. 180 moments were restored, and the 178 that the record covered were compared key for key. | Held. |
| `--at` gives no later write. | Backup | 88 of those moments. | Held. |

### The alarm

In one run, a lease of 2 s was alive 12.13 s after it was granted, of which 7.49 s were outages. The recorder allows a lease that was never renewed 2.5 s of grace, and this one took at least 0.14 s more.
The logs show that, about 2.5 s earlier, the cluster had committed another client's renewal which had waited 5.5 s in a relay. [The rules](lease-clock.md#the-exact-rules) then let every expiry lag by 5 s, for just that long.
So the recorder is stricter than the promise, as [the test of whole nodes](fresh-seeds.md#the-late-expiry) was. The ticks' lag was not logged, so that cause is inferred. The recorder's limit was left as it is.

### The checks can fail

These ran on a build from shortly before the last fixes.

| Planted | Caught |
|---|---|
| A clean record, falsified in 13 ways | All 13. |
| Disks that ignore syncs; old disks that are trusted | 107 and 110 violations of "nothing is lost". |
| Reads that are secretly serializable | 101 answers out of order. |
| Retries without an identity; unknown outcomes recorded as not applied | 83 and 2,259 revisions without a cause. |
| The archive judged one revision, or 2 s, too early | All 36 moments, and 14 of the 18 that were asked for by time. |
| Lower quotas than the cluster's, a falsified list, and audit lines with a wrong revision | 120 changes, the list, and 137 lines. Nothing planted tripped the check of refusals. |
| A zone allowed one vote fewer | 52 lists. |

## The last changes

Every change of the product's code from `4e01c469` to `a861fa26` was read, and no fault was found. [The changed tests](test-changes.md#a-reading-of-the-changes-up-to-the-final-check) have their own verdicts.

- **The renames** changed no number or operator, and no string but the names of internal protobuf fields.
- **The merged constants** left every function's size and immediate operands as they were, except one function into which a histogram's search is now inlined.
- **The heap's larger ground** might have been zeroed at a start. Forty idle starts each peaked at 50 or 51 MiB.
- **The commit after a truncation** drops its own error. Nothing relies on that commit, but it is an exception to "a replica that fails to sync exits".
- **[B2101](bugs/b2101-rebuilt-disk-taken-for-old.md)** loosened a rule of safety, which the model still had in its old form. The model now has the new one, and that file has the searches.

## After the last two fixes

Another model that wrote none of the code ran the same recorder, with the same seeds and limits, at a load average of 113 to 185. **Every run was clean, with no alarm.**

| Commit | Adds | Runs | Requests | Faults |
|---|---|---|---|---|
| `955912f9` | [B2102](bugs/b2102-overtaken-message-taken-for-a-conflict.md) | All 13, in which 34 swaps finished | 1,407,736 | 1,083 |
| `faf46ea5` | [B2103](bugs/b2103-ground-cleared-at-start.md) | Two: five voters with standbys, zones and the tier, and three with old and empty disks | 233,745 | 285 |

These counts of faults are all the recorder's tallies but lost pages, which makes 1,039 for the runs at `a861fa26`. A seed does not fix the timing, so the clean runs do not explain [the alarm](#the-alarm) away.
No replica logged a conflict of histories, so the runs show only that B2102's fix harms nothing else. Its own test passes, and fails with the fix taken out.

A reading of the two fixes found no hole:

- **B2102 accepts nothing new.** Its branch refuses the message, and the sender is marked absent as before. It clears no conflict, and the check for an outgrown replica comes before it.
- **It hides no lasting conflict.** Only a report without a conflict is kept. A process's applied index never falls, since a donor refuses a copy to one that is ahead of it. Its lineage carries the same index, during a copy too. So no message that was sent after that report can take the branch. Nor can one from another process, or a greeting.
- **It cannot panic.** An unknown sender returns earlier, and the report is read through a getter that allows nil.
- **B2103 exposes no stale bytes.** The uncleared memory holds no pointers, is never read, and is freed at once. The forty idle starts above had missed this bug.

## Not checked

- Every promise of latency, throughput or memory, and so guarantee 3 and the brief's 5 s. Neither were guarantees 8 and 9.
- Leases under a flood of starved replicas. [B2041](bugs/b2041-flood-still-costs-leases.md) is open, and breaks guarantee 6.
- That no call through a sidecar fails. Calls could time out here, and only their answers were judged.
- Where the leader and the clients go among zones. The leader's zone was set 13 times, only to stir the cluster.
- The limit on a user's rate, which was exercised and not judged, and a prefix that is being counted.
- TLS, JWTs, S3, encryption, the archive's retention, `--put-back`, `accept-risk`, salvage, and a store at its size limit.
- A member that moves between machines, which B2101 needs. Only the model and the simulator have that.
- An upgrade from the released program itself, real disks, and separate machines.
