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

**Since then** [the state is kept within the disks](b45-small-disks.md), and a copy may replace the old chain.
