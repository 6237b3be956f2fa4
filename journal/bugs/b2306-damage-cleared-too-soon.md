# B2306: damage was reported as mended while a restart still needed the file

**Who found it.** An independent test of the log's files.

**How it showed.** There were three ways.

- One bit flipped in the log file in use. The replica wrote a base, and `status` succeeded. A restart a second later found the same damage, and a sole member lost an acknowledged put after `accept-risk`.
- A log file that another program had cut short was recycled with the size that the replica remembered. A later restart took it for newly cut.
- A log file that another program had removed ended the process when it was released.

**Causes.** Any base cleared the report. But a small base can end at an entry that is still in the damaged segment, and a round of checks stops at its first damage, so there may be more.
And the pool of spare files believed its own records about files that others can change.

**Fix.** The report now lasts until a whole round has found nothing, which is the same evidence that a restart needs. That round begins 5 s after the base, however many bases follow.
A round also checks the size of the newest segment, and the segment that is ready to follow it, as a restart does. A damaged segment is deleted and never recycled. A spare's size is read from the file, and a released segment, a spare or the pointer that is missing is passed over or made again.

Clearing the report once a checkpoint covers the next segment would have been quicker, but would not have covered a second damaged file.

**B2515 and B2516** came from the first fix, and an independent test of it found them. It checked only the size of the ready segment, so a flipped bit in its header still stopped a restart.
And it sent the writer on to a ready segment that was missing, for a later round to condemn, so a crash in between lost acknowledged writes. That segment's header is now checked too, and one that is not sound is made again before anything is written to it.

**Cost.** `status` fails for 5 s longer, plus the time to read the folder once. Making a segment takes one more `fstat`.

**Tests.** `steadyhand.TestASoleMemberRestartsAsSoonAsStatusStopsReportingDamage`, and `datadir.TestALogFileThatIsRemovedOrCutIsNeverReliedOnAgain`, which removes or cuts each of the log's files in turn. `datadir.TestNoRecordGoesToAFileThatIsKnownToBeMissing` is B2516's, and the test that flips bytes now includes the ready segment.
