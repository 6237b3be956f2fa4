# B1650: a backup held the secrets by which locks' keys are deleted without a credential

**Found by** looking through the state for other secrets, while fixing [B1521](b1521-tokens-from-backups.md).

**Cause.** A Lock logs a random *ticket* with its key, so that it can withdraw the key even if its caller's credential has been revoked. The state kept the ticket itself.
So the holder of a backup could delete, with no credential, any such key that had not been written since, and thereby release a lock that was still held.

**Fix.** From cluster version 4 the state keeps 63 bits of the ticket's SHA-256. The entry that finalizes replaces the tickets that it finds, in time proportional to the locks and waiters.
Telling old tickets from digests by a bit would have spared that pass, but tickets use all 64.

**What remains.** A backup from before the finalize still has the tickets of the locks that have been held ever since.

**Test.** `store.TestWhatABackupHoldsOfATicketUndoesNothing`.

## An independent attempt to break it

The change was only read, and nothing was found.
