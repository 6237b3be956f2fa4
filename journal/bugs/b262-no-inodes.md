# B262: a replica with no inodes left was called healthy

**Found by** an independent test of the operator's tools.

**How it showed.** With no inodes left on one data disk, every checkpoint failed, the log only grew, and the replica could not have restarted. `status` called it healthy, and exited with 0.

**Cause.** The log goes on in its last file, so syncs were prompt, and room is measured in bytes. A failed checkpoint was only logged.

**Fix.** Two more [troubles](b17-falsely-healthy.md), which `status` reports: the disk has no inodes left, and five checkpoints in a row have failed, for whatever reason.
`/readyz` and `/health` still pass, since the replica serves, and its writes are durable.

**Cost.** One more `statfs` a second.

**Test.** `replica.TestCheckpointsThatKeepFailingAreReported` fails without the fix. The count of inodes was checked only on real processes, with a tmpfs of 40.
