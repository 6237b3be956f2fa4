# B1800: on small disks, bases failed commands

**How it showed.** With 2 GB of keys on disks of 8 GB, p99 reached 300 ms with no fault, and commands failed when two replicas went slow.

**Cause.** The history took the log's room, so bases were hurried, unpaced, on all replicas at once. A donor also dropped a laggard's log as its own base ended, which B632's fix had left possible.

**Fix.** [The disk has one owner](../disk-owner.md), and the history gives way.

**Test.** `scenario.TestTwoSlowOnSmallDisks` recovers from none of its six faults without it.
