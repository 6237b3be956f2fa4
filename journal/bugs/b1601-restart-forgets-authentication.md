# B1601: a lone restart forgot that authentication was on

A log records that an entry is committed only with the next entry. So if `auth enable` was the last write, a replica that restarted without a quorum
did not apply it, and told anyone the members' names and addresses. It served no keys, since it was unconfirmed.

**Found by** [a check of B1523's tests](../cold-reading.md#a-gap-in-b1523), on real processes.

**Fix.** A replica syncs its commit index as soon as authentication goes on or off, as it already does when the voters change.

**Not chosen.** Judging by the end of the log whenever there is no leader. That would let an `auth disable` which was never committed open a replica.

**What is left.** A replica that stops before that sync, or that has an empty disk, cannot know. [security.md](../../docs/security.md) says so.

**Test.** `sim.TestALoneRestartRemembersThatAuthenticationIsOn` fails on all three replicas without the fix.

**An independent reading** (model-labelled, nothing was run) found no fault. The record is the one that a change of voters writes, and the comparison uses the users after the whole batch.
The answer to `auth enable` does not wait for that sync, so the stop that is described above can come just after it.
