# B330: a copy that changes donors shows a deleted key in the past

**Found by** `store.TestTransferEndsWithTheExportersState`, once, in a run for an unrelated change. Its saved case failed without that change too.

**How it showed.** After a copy of the state, a read at revision 28 gave a key that had been deleted at 23, and was made again at 30.

**Cause.** A cursor's horizon promises that the importer holds no key that was deleted before it. A donor that has yet to write the markers of a large deletion
still sends those keys, and so lowered the horizon, but only if it began the export itself. Taking over another donor's cursor, it sent them under that one's horizon.
The first donor, which had forgotten the markers, then saw no need for a sweep. The state's hash catches a key that stays, but not one that is written again.

**Fix.** Such a donor lowers the horizon of any cursor.

**Test.** `store.TestACopyThatChangesDonorsKeepsNoDeletedKey`. Its first version passed without the fix, because the first donor's cursor had already passed over the freed records.
