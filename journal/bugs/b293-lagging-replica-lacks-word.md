# B293: a lagging replica that lacked `:advance` diverged, and went on answering

**Found by** the same test as [B292](b292-changed-words-lose-writes.md). The fix for [B279](b279-regardless-reuses-revisions.md) caused it.

**How it showed.** A replica had stopped just after the command, so it was not asked for `:advance`, which another was given. With the third down, both served, and puts got revisions 6, 4, 8, 6.

**Cause.** Skips were checked only at the start. A difference of hashes stops a replica only if a majority is against it.

**Fix.** A replica stops serving as soon as an entry that came after its start leaves it below the revision that the entry's leader had reached [under the same skips](b296-one-leader-stops-all.md). It also makes B292's comparison before it runs each entry.

**What remains.** By reading: a replica that has a word too many, or whose log ends just after the repair, can answer until a leader logs its revision after the difference. If the one with the wrong words leads, it is the others that stop.

**Test.** `store.TestALaggingReplicaNoticesThatItLacksAWord`.

**Still open,** by a last independent test. With `--trust-disk` and the third replica down, one that was told of a skip and a leader that was not both answered, and a swap was lost, in 3 runs of 3, as on earlier versions.
Stopping the first was tried, and [stopped whole clusters](b296-one-leader-stops-all.md). `store.TestAReplicaAndALeaderThatWasNotToldOfItsSkipDoNotBothGoOn` is expected to fail.
Since that was undone, a lagging replica without `:advance` also gave one stale read before it stopped, in 6 rounds of 6. The test above no longer guards against that, and none covers the stop in `replica/apply.go`.

**Closed** by deleting `--skip-command`, with its tests, in favour of [an offline salvage](../offline-salvage.md).
