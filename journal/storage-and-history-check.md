# A check of storage and history

This was an attempt to break [lean checkpoints](lean-checkpoints.md), [retention](retention.md), [past pages](past-pages.md), small disks and catch-up, together.
It found four bugs. No acknowledged write was lost, and no client was given a hollow value.

One or three real processes were offered 42 to 70 MB of writes a second, mostly as values of 64 or 256 KiB on a few uneven keys. Each value held its key and a checksum.
Readers checked every replica's past ranges, events and previous values against the acknowledged writes, above all at the oldest revision, and compared `HashKV` between replicas.
The folders were in memory, and the machine had three times as many threads ready as cores, so the times below are only rough.

| Promise | Check | Result |
|---|---|---|
| No hollow value after a crash, a pause or a copy | Kills of one and of all, a clean stop, an emptied folder, compactions just before a kill, other history flags at each start. Over 1,000 lean files. | Held, in about 75,000 past values, 160,000 events and 6,600 pairs of hashes. |
| A transaction that reads the past is replayed as it ran | One was sent amid lean files, and a replica killed. | No wrong value or divergence. Its retry was not checked. |
| A salvage can be restored | From whole folders, and from a damaged log, with `--keep-revisions` | Whole folders held. The damaged one gave [B551](bugs/b551-hollow-salvage.md), fixed. |
| `accept-risk` brings back a member with a lean chain and a damaged log | One member | Held. |
| A backup outruns the writes, and holds its history | Saved under load, restored and read | Those that ended were right. Others failed: [B553](bugs/b553-bursts-outrun-backup.md), **fixed only in part**. |
| A page's count is exact | Against the whole range amid large deletions; the random comparison with etcd; reading the code | The runs passed. Reading found [B550](bugs/b550-count-misses-markers.md), fixed. |
| A small disk does not fill | Three of 900 MB, with kills, pauses and copies | Held. |
| A long history is bounded | One compaction and no more, with a budget of 8 GiB | Memory stopped at 3.2 GiB, and the log at 3.1. After a restart the log reached 5.1, within its stated limit. Starts took 22 and 50 s. |
| A start is bounded | Reading the code | [B552](bugs/b552-long-lean-chain.md), fixed. |
| Memory stays within the budget | That folder, started with 768 MiB | **It took 3 GiB to replay**, and 416 MiB at the next start. A replay may not trim more than the first run did. [The manual](../docs/history.md) now says what to do. |
| Older folders open whole | `e153f93` and `861b0a1` killed under load | Held, with their histories and hashes. |

**Seen, and left.** Deferred files were twice given up under a load near the threshold, and a gigabyte of history written out. By the code, two seconds at under half the threshold are enough, so a brief outage can do it.

**Not tried:** power cuts, and so torn pages of the log; a throttled disk, and so the pacer's figures; a real memory limit; a list that runs for its full 15 minutes; five replicas; relays.

## Changed checks

| Check | As strict? | Now |
|---|---|---|
| `TestAPauseDoesNotLengthenTheWaitForAPiece` | No. It passed with its fix removed, since the pieces queued behind the eighth reset the wait. | It also pauses at the first piece, which fails without the fix. |
| The seeds' path for more credit | No. Credit is offered to streams that never need it, where `END_WINDOW` showed a fetch of over one window. | A piece must be sent after the first credit is spent. |
| [B434](bugs/b434-folder-with-no-owner.md) | Nearly. Flips were counted for the whole run, so one bit was excused after another had long been mended. | Only flips since the log was last written count. |
| `TestFiveGiBHoldTwoMillionKeysAtFullSpeed` | Yes. It pins two new fields, and loosens nothing. | Unchanged. |

**Seed 4910030** of `TestSeedsWithChangingMembers`, at `4de96daf`, failed "no divergence". A removed member's disk was older than all 32 marks, and it logged that it could not trace its peer's history.
That is what [the guarantees](../docs/guarantees.md) state, it is safe, and 14 µs later the member logged its removal. So the check was wrong.
It now excuses that one conflict, only from a removed member, and only if the simulator's own ledger counts 32 marks after that member's last entry.
The seed then passes to its end. `sim.TestOnlyARemovedMemberBeyondAllMarksMayBeUntraced` tests the excuse.

## Catching up from a disk, and starts

A second check, by a model that wrote none of it, of the changes from `8f1d38b1` to `3d87310d`. All ran on real processes, on a busy machine. The soak of five and the filled disks ran on a later commit, with B730's fix.

| Promise | Check | Result |
|---|---|---|
| A peer's log gives the committed entries | A cut-off leader with unanswered puts misses 36 MB and three moves of the leader. In another round the receiver is killed while it fetches. | Every key matched a model, with no copy of the state |
| A damaged log costs only a copy | A running donor's segments are flipped, or deleted | It warned, and the receiver copied. The rounds with a shortened segment and a killed donor also matched, but that donor's disk was never read. |
| Nothing confirmed is lost | Three soaks of 200 to 240 s on ext4, against an exact model of the history: 42 power cuts, failing calls, old and empty disks, 70 copies, 229 reads of a peer's log. One had disks of 500 MB. | No difference. One start reported damage, and was repaired. We put that down to the test, which had put back an old folder without a sync, and then cut the power. |
| Answers are right while disks are emptied, with [catch-up's grace](bugs/b437-slow-donor.md) (B437) | Three recorded histories of 150 s on new seeds, 73001 to 73003: 630,545 requests, 82 emptied disks | No violation |
| Old folders and backups open whole, with their keys in order | Those of `9e4ca84`, `db2dd87`, `e153f93` and `8f1d38b1`, with and without checkpoints: 40,000 to 65,000 binary keys and keys with long prefixes, range deletes, four kills in the first starts, then more writes | Present and past pages, and their counts, matched |
| Replicas agree after history is shed | A lone member, with a past read in its log. One of three in 600 MiB, while another is emptied. | The first held. **The second diverged: [B730](bugs/b730-shed-history-spreads.md)**, now fixed. |
| A backup is one state, no older than its request | Bursts of up to 65 MB a second, tokens of 3 s, and a source that is killed | Eight restores matched exactly. The four that were cut short failed and left no file. One without a user was refused. |
| Tight disks refuse growth, and go on (B631) | Disks of 400 MiB: overwrites with a peer away, growth to the limit, then a kill of all | Refused at 168 MB, as at `8f1d38b1`. No put took over 2.4 s, and deletes worked. |
| A quorum's disks may fill | Another program keeps two of three at 30 MiB free, then at none, and both are killed | First puts were refused after 17 s, and a delete worked. Then the cluster stopped. It served within 2 s of having room, with every key. `8f1d38b1` did likewise. |

**Changed tests.** Those of the store only follow renamings, and the chain's now also loads with the order postponed. The test of a short copy turns off reading the log, and now insists on a copy, so it is as strict.

**Not tried:** states over 500 MB with their history, but for shedding; a disk capped in bandwidth, which B631's pace is for; power cuts amid shedding, a backup or a restore; a right that is revoked during a backup; a segment recycled on purpose under a read.
