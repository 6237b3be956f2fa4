# B192: new writes at a replica that woke from a long pause were "too old to be retried"

**Found by** an independent test of the core. It is what [B107](b107-stale-door.md) left.

**How it showed.** A follower was paused for 330 s, and clients that knew only it sent new puts as it woke. If the leader changed just then, or the follower copied the state,
all 20 puts of one kind of client could fail with "an earlier attempt may have been applied". None had been.

**Cause.** The writes were dated by the follower's old index, and refused. They are then sent again with a later date, but only if the door knows that no copy ran. It gave up
that knowledge whenever it forwarded a client's write twice, although it still saw every entry. And it forwarded writes just before it copied the state, and so skipped their entries.

**Fix.** A door that has applied no tick for a minute forwards only empty batches, until a new one has come back through the log. It is then up to date, whatever old messages it has read.
This replaces the wait for the leader's report. And only a jump of the state after a write was forwarded leaves that write in doubt.

Eight runs, four of each kind, had no failure. Two of three failed just before the fix. A write with a request identity of its caller's own is still not dated again, nor is an older client's.

**Cost.** After a minute without a commit, a door's first writes and renewals wait for one more commit, and for up to 100 ms.

**Test.** `sim.TestNewWritesAtAWokenReplicaThatMustCopyTheStateAreNotInDoubt` and `replica.TestAForgottenWriteIsKnownNotToHaveRunOnlyIfEveryCopyWasSeen`.
The second used to assert that a write which was forwarded twice is in doubt, which was the bug. It now asserts the opposite, and that one which really ran unseen is in doubt.
