# B7: a shortened log file passed for a torn write

**Found by** an independent test of damaged data folders.

**How it showed.** The newest log file of a cluster of one was cut short after a clean stop. It logged no damage, served 500 of 1,000 keys, and gave out
revisions again. With `--trust-disk`, one such disk of three lost as many.

**Cause.** Recovery took the file's present size for its true one, and the marks that vouch for the frames had gone with the end. But a segment is allocated
and synced before it is used, so no crash can shorten it. Its size was just not recorded.

**Fix.** The header records the size, and a newest segment that is smaller is damage. A segment that is stretched has its header written again after the sync that
makes the growth durable, beside the mark and at no further sync. Older segments already had their length in the next one's opening, and checkpoints and backups end in a trailer.

The same loss followed if the newest files were missing altogether, since what was left had once been a whole log. Only a record outside the log can show that.
An empty file, `newest-log-N`, is now renamed after each segment is made and before it is used. A log that ends before N is damage, and so is one without that file.
The start that finds either leaves a gap in the numbers, so that a crash cannot hide the damage before it is recorded. A whole older copy of the folder still looks as it once did, which nothing in it can change.

**Cost.** The log's format is 3. The size takes the upper half of the segment's number, so format 1 reads as having none recorded: a file that the older program wrote last is unguarded until the first start.
Each new segment costs one more rename and sync of the folder, normally in the background. Deleting the next segment while it is still unused now counts as damage, since nothing says that it was unused.

**Test.** `wal.TestAShortenedSegmentIsDamage` cuts at every byte. `storage.TestLosingTheNewestSegmentsIsDamage`, `wal.TestALostEndStaysDamageUntilItIsRecorded`, `TestTheFirstFormatIsRead` and `TestAnOlderLogNeedsNoPointer`.
`TestNewerFormatIsRefused` now names format 4, and `TestAFileThatIsPutBackAfterAStartLosesNothing` copes with an empty file.
