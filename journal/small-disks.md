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

## The exact rules

[The manual](../docs/capacity.md#space) has what a user sees of short disks. These are the rules behind it, at cluster version 4.

A new base has to fit beside the old one. Call the size of one *B*: the keys and values, 48 bytes a key, and the history.

| Disk | What to expect |
|---|---|
| 3 *B* + 2 × history + 9 GB | A replica needs no more, even while its disk is too busy for checkpoints. It may use spare room [for a peer](../docs/capacity.md#catching-up). |
| 3 × data + 0.7 GB | The history gives way to the log. It has a quarter of what two bases leave while writes are light, and down to a sixteenth when they are heavy. On a disk of 125 MB a second, 2 GB of data then carry about 30 MB of log a second. |
| Less | Every checkpoint is a base. If the log uses up the room before one ends, the replica warns, and takes no writes until it does. A leader is replaced if that takes a second, or if another has a larger disk. |
| About 2.2 × data | Growth is refused with "database space exceeded", as over the quota. Deletes still work. |

The log needs room for as long as a base takes, and for a fault of 15 s. If its rate over the last ten seconds needs more than the disk has, `steadyhand status` says so before writes have to wait, and the replica's log says what size would be ample.
A base that can wait does so while as many other replicas as the quorum can spare are writing theirs.

Results that are kept for retries are part of a base too. They get a quarter of what the data leaves of its room, up to their usual 64 MiB. The newest is always kept. So on a small disk that is nearly full, a late retry gets `ErrResultDropped` sooner.

Unless its disk holds four times *B* and more, it also keeps that log in memory, up to an eighth of the budget.
If no peer's disk has that room, a copy [cannot end](bugs/b158-endless-copy-with-leases.md) if more than that is written while its last part, the leases and sessions, is sent and installed.

| What happens | What the replica does |
|---|---|
| It takes no writes, and the others go on without it for 1.5 s | It is unready, and [forwards its clients' calls](../docs/etcd.md#when-a-replica-is-behind) until it takes writes again. It gives no backup, and Steadyhand's client and relays need another endpoint. |
| Something else takes the room that a base needs on a quorum's disks | If their logs have to stop, deletes and renewals go on after about 2 s. Puts wait, or get "too many requests". |
| That lasts for 15 s | Every put is refused until data is deleted or there is room. Half of the room that was left is kept for this. Writes other than renewals are rationed, and beyond that get "too many requests". A ration is a fifteenth of the room at once, and as much every two minutes. One is kept for connections that wait a second between tries, so no flood keeps out their deletes. |
| That is so of one disk, and the quorum needs it because another replica is out | Puts are refused after a second, and history is given up after 15 s. But if it has fallen so far behind that it needs a copy which does not fit, it is out too ([B1135](bugs/b1132-small-disks.md)). |
| The quorum needs it because another's disk hangs | Puts are refused after 4 s, and history is kept. |
| Its catch-up cannot fit beside its old checkpoints and log | It gives those up after 15 s, if a quorum is present and has committed more without it. Until the copy ends its disk counts as lost. |
| One disk is quite full | It can store no vote, so for a quorum or a restart it counts as a member that is down. |
| A majority's disks are quite full | The cluster stops until there is room. A restart frees up to a sixteenth of the log, which is enough for a delete. |
