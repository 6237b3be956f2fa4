# B551: a salvage could keep a hollow history

**Found by** damaging the log of a single member that wrote 50 MB a second. Its [lean checkpoints](../lean-checkpoints.md) count on later entries to compact what they omit, and those were lost.
`snapshot salvage` saved the hollow records. A cluster that was restored from that file with `--keep-revisions` rightly refused to show them, and so served nobody, with no way to take a compaction.
Leaving out a compaction with `--without` did the same. No wrong value was served, and a restore with the usual jump compacts them all.

**Fix.** A salvage trims the history past any hollow record. If the log ends with the checkpoint, that takes one revision, since the present one cannot be trimmed.
It is no client's compaction, which would have the restored cluster keep all history for a day.

**Test.** `salvage.TestASalvageKeepsNoHollowHistory` fails in each of its three cases without the fix.
