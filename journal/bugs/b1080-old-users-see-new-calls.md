# B1080: a cut-off replica showed later keys and users to a deleted administrator, or to anyone

**Found by** an independent test of permissions.

**How it showed.** A follower was cut off, and root deleted an administrator. `steadyhand top` there showed that administrator the key, user and address of a later put.
With `--console-shows-keys`, a follower that had missed `auth enable` showed them to anyone.

**Cause.** A replica's data is as old as its users, which is why a laggard may judge by those. But its record of calls goes on growing.

**Fix.** The frontend notes when its state was last known to be current: at the start of a linearizable read that has been answered, or of a batch of its own that has been applied.
The check for root makes such a read. A report takes that time and the verdict on its caller in one step of the loop, and leaves out the later calls, with a note. The console does the same.

Refusing without a quorum would have hidden the calls that led up to an outage. An answered write is no proof by itself, since it may be a late copy of an old entry.

**Cost.** Root no longer sees the calls that a replica took after it lost its quorum or fell behind, until it has caught up. That holds with authentication off too. The metrics still count them.

**Test.** `steadyhand.TestACutOffReplicaShowsAnAdministratorOnlyEarlierCalls` and `steadyhand.TestTheConsoleOfACutOffReplicaShowsNoLaterKey`.

The first form of the fix panicked when a batch was applied after all its calls had timed out. `sim.TestSeedsWithUsers` found that, in 6 of 22 seeds.
