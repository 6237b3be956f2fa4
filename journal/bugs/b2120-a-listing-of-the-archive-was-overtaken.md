# B2120: a listing that an archiver overtook showed a sound archive as damaged

**How it showed.** With `--keep 2s`, `archive list` [reported damage once in 46 runs](../check-of-the-archive.md), and two restores of the oldest moment did too. No release had it.

**Cause.** A listing is not atomic. It could show a backup's marker, and then miss the state or the segments that retention deleted a moment later. A folder is read in no particular order, so it could also show a new marker without the state that was written before it.
A history's first head is such a case too: it was read before it existed, and the listing then showed it, or its unfinished file.

**Fix.** A listing that shows damage is made again, and counts only if nothing has been deleted since the one before, and nothing added but segments. Real damage costs one more listing. A folder with only unfinished files is no history.
A restore whose backup expires under it now says so. A whole earlier history that expires during a `verify` or a restore still fails that run, since it cannot be told from a folder that was lost.

**Options.** A fixed number of attempts would only make the false report rarer. Waiting for two equal listings would never end beside an archiver that stores a segment each second.

**Tests.** `archive.TestAListingThatAnArchiverOvertakesShowsNoDamage` tears a listing at every object, in four situations, and 65 of those cases failed before the fix. `TestDamageIsReportedWhileTheLogGrows` and `TestWhatExpiresDuringARestoreIsNotDamage` have the rest.
