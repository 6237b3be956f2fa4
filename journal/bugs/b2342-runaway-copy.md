# B2342: puts that keep their value kept a replica out

**Found by** an independent test of a replica at its limits. This page is about copies from a peer, and not about a replica's own checkpoints.

**How it showed.** One client put a key of 1 MB with `ignore_value`, 200 times a second. An emptied follower with a disk of 125 MB/s had not copied 101 MB after 45 s.

**Cause.** Each put logs a few bytes, and adds 1 MB to the history. A copy ended only by reaching the newest record, so it needed a disk that was faster than the history grew.

**Fix.** While the history grows over 1.5 times as fast as the log, a donor ends the copy with the state as it was, and the receiver goes on by the log. Records that compaction frees before they are sent are set aside, and versions that keep a value share it. The same case was then level after 3.3 s.

| Option | Outcome |
|---|---|
| A lean copy, with hollow records | Not built. Its receiver could not serve until the history had been trimmed, and would diverge at a logged read of the past. |
| Holding the collector back, as long reads do | Not built. It would hold all that is written meanwhile, and the budget for that is 64 MiB. |
| A fixed end for every copy | Not built. Where the log is as large as the history, the receiver must outrun it anyway, and peers would have to keep the log for the whole copy. |
| **Setting records aside** | Chosen. No format changes, so an older receiver gains too. |

The receiver keeps such a donor as it does amid the small state. At first it did not: with five replicas it tried another follower every 5 s, each fixed a later end, and a copy of 8 s never ended.

**Cost.** A donor may hold up to an eighth of its memory budget for such copies. Past that it fixes a later end. So a copy can still fail to end if such puts go round more distinct values than that, faster than it is sent, and `status` then says that it is not gaining.

**Tests.** `store.TestAFixedExportAndTheLogAfterItGiveTheSameState`, `store.TestAFixedExportEndsHoweverFastTheHistoryGrows`, `sim.TestACopyEndsThoughTheHistoryGrowsFasterThanItIsSent` and `sim.TestACopyWithAFixedEndKeepsItsDonor`.
