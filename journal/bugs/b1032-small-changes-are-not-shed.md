# B1032: a history of small changes did not fit a start with less memory

**Found by** trying the start with a smaller budget under a real limit.

**How it showed.** With a budget of 6 GiB, 6.4 million puts of 8 bytes were still in the history. In a cgroup of 512 MiB, every start was killed.

**Cause.** Only the log may shrink the state, so a replica has to hold all of it until it runs. A start sheds old values, but keeps about 100 bytes and the key for each change.
The same killed a start whose present keys did not fit, and a follower whose leader had more memory (K41).

**Options.**

- A packed list of revisions and costs in place of the records. Trimming could read it. But a deleted key has to keep its marker for any peer or increment whose cursor lies before it, so a history of locks would hardly shrink. It does nothing for present keys. Not built.
- **Chosen:** what does not fit goes to the disk (`arena/overflow.go`, `node/overflow_linux.go`). Once the store has more than its own budget could ever give it, and all that the machine can spare, each further page is mapped to a nameless file.
  The kernel can reclaim those. A page keeps its address, so nothing else in the store knows, and no format or rule changes. When all fits again the pages are copied back, and the file is closed.
- With the kernel's usual reading ahead, the second start below was not done after 100 s. It is turned off.

Each of these ran once, in cgroups of 512 MiB, on a busy machine with one shared disk. Each replica's `HashKV` was as before.

| What was written with 6 GiB | Resident then | Served after |
|---|---|---|
| 6.4 million overwrites | 980 MiB | 11 s |
| 3 million keys, nearly all deleted again | 1,130 MiB | 31 s |
| 500,000 present keys of 1 KB | 840 MiB | 4 s, and took their deletion |
| 4.5 million overwrites, on three replicas that all shrank | 780 MiB | 10 s |

A follower in 512 MiB also followed a leader with 6 GiB through 450,000 keys of 1 KB. It was judged slow meanwhile. An emptied one copied that state in 31 s.

**Cost.** Nothing for a state that fits. One that does not is as slow as its disk, and in these runs stayed partly there for one or two minutes after the trim, where that was waited for. The file takes up to half of the disk's free room.
Like swap, it had [no checksums](b1283-damaged-overflow.md). Where the disk has no room, or is itself memory, the replica can still be killed: the state then fits nowhere. Off Linux this is left to the system's swap.

**Tests.** `steadyhand.TestAStartOutlivesAHistoryThatIsLargerThanItsMemory` is killed without the fix. It replaces `store.TestAHistoryOfSmallChangesIsShedToo`, which asked for the first option's mechanism.
`node.TestAHistoryBeyondTheMemoryWaitsOnTheDiskUntilItIsTrimmed` needs no control group, and compares every byte.

An independent test of the fix found no wrong value and no kill in three runs, but found [B1137](b1137-restart-sheds-what-overflows.md), and noted that the first test is skipped without control groups, on tmpfs and under `-race`.
