# B15: a restore that was cut short left a folder that founded an empty cluster

**Found by** an independent test of the operator's procedures.

**How it showed.** Three restores were killed while they read the file, as for want of memory. The replicas took the empty folders, and served an empty cluster.

**Cause.** The file `restore-unfinished` was written only once the whole backup had been loaded, which is most of a restore's time and all of its memory.

**Fix.** The folder is marked before the file is opened, for `restore` and `import` alike. The mark stays after a kill, a signal or a failed write.
It is removed if the file or the flags are refused, since that is promised to write nothing, and the command then fails with the reason.

**Cost.** None.

**Test.** `TestAReplicaRefusesTheFolderOfARestoreThatWasKilled`, in `cmd/steadyhand`.
