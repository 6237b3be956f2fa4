# B273: a skip in a log that `db2dd87` wrote lost every later lease

**Found by** an independent test of the operator's procedures.

**How it showed.** `db2dd87` logged a put, five grants and a put under each lease. The new program was told to skip the first put, and refused nothing. The leases and their keys were gone, and their revisions were given out again.

**Cause.** Entries that old draw a lease's ID from the state's hash, which every skip alters. The checks of [B16](b16-skip-later-writes.md) did not count such a grant as depending on the command.

**Fix.** The skip is refused if such a grant follows, unless it has `:regardless`. The old IDs cannot be found without running the command, so the leases cannot be kept.

**Cost.** Those entries say neither whether the command ran nor whether it was skipped. So the refusal also meets a command that never ran, and a skip that `db2dd87` made itself and that is still replayed.
The message says that `:regardless` loses nothing then.

**Test.** `store.TestASkipThatWouldChangeAnOldLeasesIDIsRefused` fails without the fix.
