# B2319: four more ways in which the archive stopped

**Found by** independent tests of the archive, on real processes.

**How it showed.** After a change of CA; in a bucket that limits an object's versions; on a full disk that a shorter `--keep` should have freed; and after the ninth restore.

**Cause.** The CA bundle was read once. Each segment waited for the object `newest` to be replaced. Retention wrote to an expired history before it deleted anything, and ended at its first failure. An ancestry has eight names, and the cluster had to be related to every history directly.

**Fix.** - The archiver reloads its TLS files with the relay's code.
- `newest` is tried once for each segment, and nothing waits for it. Restores already found the newest moment by the segments' names. A head that retention has overtaken is no damage.
- Retention goes on past a failed write, a failed deletion and a failed history. Any failure to store asks for it, so it also runs while a backup waits for its log.
- Histories are related through each other.

**Cost.** While `newest` is stale, the loss of the last segments looks like an earlier crash. It is still written at every flush, since writing it less often would have that cost always. So a versioned bucket needs a rule that expires old versions.

**Tests.** `TestAnArchiverTakesANewAuthority`, `TestAnArchiveGoesOnThoughItsHeadCannotBeReplaced`, and in package `archive`, `TestAFullBucketLosesAnExpiredHistory`, `TestRetentionGoesOnPastAnObjectThatItCannotDelete` and `TestHistoriesAreRelatedThroughEachOther`.
