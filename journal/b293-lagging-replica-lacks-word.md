# B293: a lagging replica that lacked `:advance` diverged, and went on answering

**Found by** the same test as [B292](b292-changed-words-lose-writes.md). The fix for [B279](b279-regardless-reuses-revisions.md) caused it.

**How it showed.** A replica had stopped just after the command, so it was not asked for `:advance`, which another was given. With the third down, both served, and puts got revisions 6, 4, 8, 6.

**Cause.** Skips were checked only at the start. A difference of hashes stops a replica only if a majority is against it.

**Fix.** A replica stops serving as soon as an entry that came after its start leaves it below the revision that the entry's leader had reached [under the same skips](b296-one-leader-stops-all.md). It also makes B292's comparison before it runs each entry.

**What remains.** By reading: a replica that has a word too many, or whose log ends just after the repair, can answer until a leader logs its revision after the difference. If the one with the wrong words leads, it is the others that stop.

**Test.** `store.TestALaggingReplicaNoticesThatItLacksAWord`.
