# B1: an empty replica took everyone for root

**Found by** an independent test of security.

**How it showed.** With authentication on, a caller with no credential opened a Snapshot stream at a replica that had just started on an
empty disk, and got a whole backup once it had caught up. The hashes in it gave root. The same caller could run `accept-risk` there, and an
acknowledged write was lost.

**Cause.** An empty state has authentication off, and the replica doubted that only once a peer had reported otherwise. The check was also
made off the loop, some time before the action.

**Fix.** A replica that has authentication off, is unconfirmed and has not heard a majority takes nobody for root. `accept-risk`,
`move-leader` and backups ([B2](b02-backup-outlives-right.md)) are decided by `Replica.RequireRoot`, on the loop, in the step that acts.

Of the same kind: an *old* disk let a deleted administrator accept the risk. Reports now carry a hash of the users, and a replica refuses,
or withdraws its acceptance, while a peer that is present has newer ones. Status and MemberList check again once they hold the status that
they will show.

Two things remain. If nobody present knows the users, as when a majority's disks are empty, anyone may accept the risk. And until an empty
replica has the users, `steadyhand status` shows a stranger its list of members and their figures.

A change of users just before a crash was missed too ([B110](b110-accept-risk-after-crash.md)).

**Cost.** One field in reports. With authentication off, a restarted replica that hears no majority refuses a login as not serving. Root may
be told to ask another replica.

**Test.** `steadyhand.TestAnEmptyReplicaTakesNobodyForRoot`, `replica.TestAnEmptyReplicaLetsNobodyAcceptRisk` and
`replica.TestAnOldDiskDoesNotLetADeletedUserAcceptRisk`. Each fails without the checks.
