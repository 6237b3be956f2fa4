# B891: `top` called a held lock free

**Found by** [the check of the last changes](../last-changes-check.md). Node's `etcd3` held a lock and had won an election, and `top` listed neither. Of such a lock, `top --lock` said "Nobody holds that lock."

**Cause.** It knew only keys `NAME/LEASE` with the lease in hexadecimal, as etcd's Go client writes them. Node's elections use decimal. Its locks, like Python's, are the one key `NAME`, with a lease.

**Fix.** The search takes decimal too. A lock with no queue is held by the key of its name, if that has a lease. The search cannot list those, since any leased key looks like one.

**Test.** `TestTopKnowsTheLocksAndElectionsOfNodesClient` fails in both ways without the fix.
