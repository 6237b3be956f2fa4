# B110: after a crash, accept-risk goes by the users from just before it (open)

**Found by** an independent test of the fix for [B1](b01-empty-replica-root.md).

**How it showed.** An administrator was deleted, or authentication turned on, and all members were killed at once. Two came back, and the deleted user, or a stranger,
could accept the risk. With 200 ms between the deletion and the crash it did not show.

**Cause.** The change is in the log, but beyond the commit index on disk, so it is not applied at the start.

**Fix.** None yet. Requiring root by the unapplied changes too would lock root out after `auth enable` or a new password, since logins go by the applied users.
Logins would have to follow the log as well, or such a change be answered only once a majority has its commit on disk.

**Cost.** None.

**Test.** `replica.TestAUserDeletedJustBeforeACrashCannotAcceptRisk` is expected to fail.
