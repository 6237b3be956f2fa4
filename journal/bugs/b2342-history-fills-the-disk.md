# B2342: puts that keep their value filled any disk

**Found by** an independent test of a replica at its limits. This page is about a replica's own checkpoints, and [another](b2342-runaway-copy.md) about copies.

**How it showed.** One client put a key of 1 MB with `ignore_value`, 200 to 250 times a second. With 101 MB of data on 3,000 MiB, nobody could put for 17 s. On a large disk, the folder for 21 MB reached 10,003 MiB.

**Cause.** Each put logs a few bytes and adds 1 MB to the history. A checkpoint has to outrun the history, but all that paced it, or made it lean, went by the log.

**Fix.** Both now go by the greater of the two. A file's growth counts against its room, and a sender [pays for what its commands add](../write-rate.md). On the same real replicas the longest gap was then 0.1 s, and the folder reached 314 MiB.

**Cost.** With a stated rate, such puts together add no more to the history than the disk could take.

**Tests.** `scenario.TestPutsThatKeepTheirValuesFillNoDisk`, `wholenode.TestAHeavyWriterStopsNobodyElse` and `writerate.TestHiddenBytesArePaidByTheirSender`.
