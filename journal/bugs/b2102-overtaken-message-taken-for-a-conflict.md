# B2102: a very late message was taken for another history

**How it showed.** In a fresh seed of `TestSeedsWithSwaps`, 142461621308342, a healthy replica logged that its history differed from a healthy peer's, and advised the operator to empty some folders. Nothing was lost or answered wrongly.

**Cause.** The peer had started from a very old disk, and caught up. One message that it sent before that arrived seconds late, when over 32 changes of voters had followed the disk's time.
Its lineage could no longer be traced, and it counted as the peer's present one.

**Fix.** Such a message is dropped, as before, but shows no conflict if the same process has since reported that it applied more. No message is accepted that was refused before.

**What remains.** A late message from an earlier process can still raise the same false alarm, until the peer's next report. It cannot be told from the first message of a process on an old disk. From cluster version 5 [neither raises it](b2353-long-absent-member-refused.md).

**Test.** `sim.TestAMessageThatManySwapsOvertookShowsNoConflict` is that seed, so a change of timing may take it elsewhere. A model that did not write the fix read it and [repeated the final check](../final-check.md#after-the-last-two-fixes), and found no fault.
