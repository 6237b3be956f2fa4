# B132: A relay announced a revision that did not exist

**Found by** an independent test of the fix for [B68](b68-moving-streams.md).

**How it showed.** A watch from revision 1000, on a store at revision 1, got a notice of 999 when its relay reached no replica.

**Cause.** Before it ends a stream, a relay tells each watch its place. For one that has not begun, that is its start.

**Fix.** It sends no notice of a revision beyond the last that a replica has reported on that stream.

**Cost.** None.

**Test.** `feeds.TestAPartingNoticeNamesNoFutureRevision`.
