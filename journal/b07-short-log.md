# B7: a shortened log file passed for a torn write

**Found by** an independent test of damaged data folders.

**How it showed.** The newest log file of a cluster of one was cut short after a clean stop. It logged no damage, served 500 of 1,000 keys, and gave out
revisions again. With `--trust-disk`, one such disk of three lost as many.

**Cause.** Recovery took the file's present size for its true one, and the marks that vouch for the frames had gone with the end. But a segment is allocated
and synced before it is used, so no crash can shorten it. Its size was just not recorded.

**Fix.** The header records the size, and a newest segment that is smaller is damage. A segment that is stretched has its header written again after the sync that
makes the growth durable, beside the mark and at no further sync. Older segments already had their length in the next one's opening, and checkpoints and backups end in a trailer.

It still cannot be told if the newest files are missing altogether, which is an old copy of the folder. A cluster of one, or `--trust-disk`, then loses their writes silently.
Only a record outside the log could show it, and none has been tried. `storage.TestLosingTheNewestSegmentsIsDamage` is expected to fail.

**Cost.** The log's format is 2. The size takes the upper half of the segment's number, so format 1 reads as having none recorded: a file that the older program wrote last is unguarded until the first start.

**Test.** `wal.TestAShortenedSegmentIsDamage` cuts at every byte, and `wal.TestTheFirstFormatIsRead`. `TestNewerFormatIsRefused` now names format 3.
