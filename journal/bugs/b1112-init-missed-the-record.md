# B1112: `init` did not end the wait that it was advised for

**Found by** an independent reading of the fix for B903.

**How it showed.** An emptied founder whose record shows other members waits, and advises `init`. After an `init` as the manual gives it, a replica under the systemd unit waited just the same.

**Cause.** `init` removed the record itself, so it had to have the service's user and `--runtime-dir`. Only the unit names that folder.

**Fix.** `init` notes the time in the folder's identity. The first start on that folder removes a record that was last written before then. A copy of the folder that is put back later finds a newer record, and still waits.

**Cost.** None. If the clock was set back in between, the founder still waits, and `accept-risk` ends that.

**An independent attempt to break it** found that the fix holds, with a relative path too.

**Test.** `steadyhand.TestInitEndsTheWaitForAnEarlierClusterWhereverItRuns`.
