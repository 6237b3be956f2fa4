# B1740 and B1741: a damaged lease or user still spoilt backups, and a damaged key hid an event

**Found by** an independent attempt to break the fix of [B1503](b1503-flipped-bit-in-memory.md), which checked only the records of keys.

## B1740

**How it showed.** One bit was flipped in a lease's ID, or in a role, in a running replica's memory. `snapshot save` succeeded, and `snapshot restore` refused the file for a wrong hash.
A checkpoint is the same export, so by reading, a sole replica would have cut its log and then been unable to start. `status` said nothing, since replicas compare the hashes that they keep, and those were still right.

**Cause.** The hash of the leases, users and sessions is a running sum. An export wrote that sum beside the damaged bytes, and only its reader added them up again.

**Fix.** The export adds up what it encodes, and compares that with the running sum before its last chunk. If they differ, the replica restarts itself as for a damaged key, and its folder is still whole.

| Option | Why not, or why |
|---|---|
| Read each checkpoint and backup back | It needs a second store in memory, and would not cover a copy to a peer. |
| A hash in each lease, checked at each use | A lease fills its cache line exactly, and renewals are the hot path of a large fleet. It is the only way to check a lease as it is used. |
| **Sum during the export** | One hash for each item that is being encoded anyway. It fails only where the reader would have refused the export, so it rejects no sound state. Its cost was not measured. |

**Left.** Until the next checkpoint, a damaged lease or user could still affect that replica's answers ([B2561](b2561-damaged-lease-right-or-result.md)). The small tables (alarms, locks' records, floors) and the running sum of the keys' hashes are not added up again.

## B1741

By reading, and then in the store's test: watchers were matched by a change's key before anything checked it. A watcher that resumed from history would pass over the event of a damaged key, and go on to later revisions.
`Change.Key` now checks the key, which costs one hash of it for each change that watchers are matched against.

**Tests.** `steadyhand.TestNoBackupIsSavedWithADamagedLeaseOrRole`, whose two cases fail without the fix, `lease.TestAnExportNoticesADamagedLease`, `session.TestAnExportOfDamagedSessionsIsNotFinished` and `store.TestNoEventIsPassedOverForItsDamagedKey`.
