# B2307: a failed sync after a truncation was dropped

**Who found it.** It was noticed in reading, and an independent test of the stated limits showed it on a real process.

**How it showed.** The folder's sync that follows a truncation got `EIO` once. The replica went on taking writes, and logged nothing. No write was lost, since nothing relies on that sync, but a sign of a failing disk was.

**Cause.** Nobody waits for that sync. The code relied on the kernel to report the failure again to the next one, which not every file system does.

**Fix.** The folder keeps the error, and returns it from every later sync of any file in it. So the replica exits at its next commit, as for any failed sync.
The sync now uses the folder's open descriptor, so that a lack of descriptors cannot pass for a failing disk.

**Cost.** One atomic load for each sync.

**Test.** `vfs.TestAFailedCommitAfterATruncationFailsTheNextSync`.
