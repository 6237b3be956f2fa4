# B1501: a move from or to etcd used revisions twice

**How it showed.** On real processes, by the manual's steps, with ten leased keys. The writers had stopped, so their leases expired after the file was saved, and each took a revision.
A reader had seen revision 21, and the new cluster began at 12. Its resumed watch missed 10 puts of 15, with no error.

**Cause.** The import and the export kept the file's revision, on the assumption that it stands still once the writers have stopped. The file cannot show what its source did later.

## Options

| Option | Verdict |
|---|---|
| Jump only if the file has a leased key | It keeps watches in the quiet case. But a forgotten writer, or an import of last night's snapshot, reuses revisions as before. |
| Jump, and keep the history | The reader has seen a key expire, whose holder may then renew it in the new cluster. It would never learn that. etcd also has no way to refuse only the revisions in the gap. |
| Add a fixed billion, as etcd advises | A second import of the same file reuses the revisions of the first. |
| Jump to the clock, as a restore does | It is the least code, and orders every history. But revisions get 16 digits, which Lua cannot hand back, so APISIX would stop following changes after every move. |
| **A short jump: add 2^40 and a sixteenth of the microseconds since 2026** | Chosen. It stays within 14 digits for over 40 years. |

The short jump needed no new replicated rule. A [jump by a clock that is not credible](../revision-jump.md#where-it-ends) already adds 2^40 and a sixteenth of the clock, so the leader
logs the time counted from 2026. The last release applies that entry in the same way, and as a leader it would jump to the clock, which is safe. An export has one file and no leader, so it jumps offline.

**Cost.** Watches no longer resume across a move. They end as compacted, as they do after five minutes away. `--keep-revisions` gives the old behaviour.

## What it cannot do

- Two scales are not ordered. A file that was saved before a restore or an `accept-risk`, and is moved after it, ends below that cluster's revisions, though it reuses none. Nothing in the file tells of that jump.
- A second move of one file passes the first only if that cluster averaged under 62,500 revisions a second. [B2471](b2471-second-import-repeats-revisions.md) made that 625,000.
- An exported file holds its jump, so two etcds that are restored from it begin alike.

## The other ways to begin a history

| Way | Revisions |
|---|---|
| `snapshot restore`, `accept-risk` | They jump to the clock. |
| `snapshot salvage` | It writes a backup, which only a restore or an export can use. |
| `--force-new-cluster` | It is refused. |
| Founding on empty folders | It begins at 1, as tools that start etcd expect, [under a new cluster ID](b1504-one-id-two-histories.md). |

**Tests.** `differential.TestAMoveReusesNoRevision` fails without the fix. `store.TestAShortJumpPassesTheSourceAndEveryEarlierMove` checks the numbers.

## An independent attempt to break it

No revision was reused. A cluster of `dd9a6d4a` was exported and imported three times over, the last time by that release's `import`, with a power cut after each.

The 14 digits last over 40 years for one move only. Each export and each import adds its own jump, which was 3.1 million million in January 2027, and grows by 2 million million a year. So 32 of them reach 15 digits then, and five do in 2036.
