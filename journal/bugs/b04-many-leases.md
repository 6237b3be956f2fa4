# B4: a checkpoint with fifty million leases could not be read back

**Found by** an independent test of what one user can do to the others.

**How it showed.** After 50 million lease grants, within the quota, a clean restart reported its own checkpoint as damaged and came up empty.
`snapshot verify` called new backups damaged too.

**Cause.** `Store.receive` refused a small state (leases, sessions and kept results) of over 1 GiB. The writer has no such limit.

**Fix.** The reader's limit is gone. It guarded nothing: a part is taken only if it continues exactly what has arrived, so memory is never reserved on a chunk's word.
Files that the older program wrote and refused can now be read.

The other readers' limits were compared with their writers', by reading:

| The reader's limit | The writer |
|---|---|
| A key or value, 1.5 MiB | A request's limit, which can only be lowered; an import from etcd checks the same |
| A checkpoint's chunk, 1 GiB, and cursor, 64 MiB | Checks the same two |
| Unsettled deletions, 16 | The same constant |
| A peer's frame, 256 MiB | An entry or a chunk, which is a few megabytes at most |
| A greeting, 128 KiB | Nine members of 4 KiB, and 256 former ones |
| Log records, backups' frames, users and roles | The reader has none |

**Cost.** None.

**Test.** `store.TestASmallStateOfAnySizeCanBeReadBack`.
