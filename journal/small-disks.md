# A disk that fills itself

**Problem.** Only a checkpoint frees log, and a checkpoint needs room. Once [checkpoints rested on a busy disk](busy-disk.md), the log could take that room, and the replica was then full for good.
The [audit](audit.md#findings-of-the-fifth-round) stopped a whole cluster so, with 150 MB of data on disks of 1,800 MiB. The documents ask for 14 GB more, but a slow disk should not become an outage that outlasts it.

**Choice: the replica measures its room, and keeps enough for one base** (`replica/checkpoints.go`). Room is the free space and the log's spare segments, which are given up when a checkpoint needs them.

| Room, beyond a base and the entries in flight | What the replica does |
|---|---|
| More than another base | Nothing new. This is every disk of the recommended size |
| Less | Warns, starts a checkpoint after 64 MiB of log, never rests, and frees the old chain at once |
| Less than the next increment | Writes a base instead |
| None | Takes no entries until the checkpoint ends. A copy from a peer takes everything, since that replaces the chain |

| | 150 MB on 1,800 MiB, slow syncs | 2 GB on 5,400 MiB, a follower off |
|---|---|---|
| Before (`b4fffca`) | stuck, twice | not run |
| Keep the log out of the room (`dc5925d`) | passes | stuck |
| Also keep increments out of it (`0e7de42`) | passes; no command failed in our run | passes, with 28% and 37% of commands failed, in stalls of seconds |

**Wrong guess.** That the log was the only thing that grows. After a base the old chain was freed slowly, the room looked too small for another base, and increments took the space as it came free.
The first fix also documented a least size that had never been run.

**Not built.** A lower limit on the log, as a flag: somebody would have to work it out, and again whenever the data grew. And deleting the old chain to make room for a copy, which would cure
[finding 20](audit.md#the-fifth-round-after-the-second-fix): that turns a replica which is only behind into one with a lost disk, and only a minority may be so. It is left to an operator.

**What it costs.** A `statfs` every 20 ms and for each chunk. Near twice the data, the cluster survives and is of little use under heavy writes.

**Where the safety net ends.** The disk must hold two bases and a short log. A base is the data, its history and their framing, and nothing stops the state from growing past that.
On its smallest disk, of 4.72 MB, `TestTheChainLeavesRoomForABase` gets there with 6 of the `-script-seed`s from 73 to 300: the load's own keys bring a base to about 2.28 MB, which leaves
160 KB for a log that needs 262. Those replicas stay full, and a majority of them stops the cluster. Five of the runs were then given 6.3 MB, and all served again with nothing lost.

**Since then** [the state is kept within the disks](bugs/b45-small-disks.md), and a copy may replace the old chain.

## Disks in proportion

The safety net above was far dearer than it had to be, which is why the documents asked for 14 GB more.

- A base that was being written counted twice: its bytes were gone from the room, and room for a whole one was still demanded.
- 320 MiB were kept for entries on their way, on a disk of any size.
- With room for less than two more bases, every checkpoint went at full speed.

Now a base begins while the log still has room for a quarter of its size, takes all that the disk can spare, and goes at full speed only for the last of that room.
One replica had an ext4 capped at 125 MB/s and Zipf-skewed writes. Each is one run, on a busy machine. Answers were not checked.

| Data; disk; writes | p99 before | After |
|---|--:|--:|
| 100 MB; 1 GB; 10 MB/s | 1.7 s | 27 ms |
| 100 MB; 1 GB; 20 MB/s | 1.9 s | 20 ms, with lean files and an earlier base than now |
| 1.5 GB; 5.2 GB; 10 MB/s | not run | 59 ms: about 15, and a stall of 150 as each base ends, probably from freeing the old one at once |
| 1.5 GB; 5.2 GB; 20 MB/s | 7,245 failed | 307 ms, before a base took all that was spare |

**What failed.** Deducting all the log since a base began from what it had written: 2,700 calls failed in the last row. Deducting none, and keeping only two windows for entries, broke
`TestTheChainLeavesRoomForABase`. A quarter is deducted now.

**Not built: less than twice the data.** The chain is ordered by record, so its oldest files could be rewritten one at a time, each replacing the old ones once a later increment is committed.
That would need about 1.3 times the data. It also needs a list of files in each trailer, a loader that skips the small states in between, and every rule above worked out again.
As it is, 15 GB in 12 million keys should just fit on 32 GiB, with 1.5 GB left for the log. That was not run.
