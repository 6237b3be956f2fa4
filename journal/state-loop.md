# The store has a loop of its own

## The problem

One goroutine ran Raft, the frontend, the store and the watches ([one-loop](one-loop.md)), and it saturated first. In a profile of `e153f93` at 130,000 writes a second, a write took 6.9 µs of
the leader's loop, and 3.7 of them were the store, sessions and checkpoints. More cores added nothing. And `replica` called 44 of the store's methods from 18 files, so neither could change alone.

## The design

`core/state` owns the store and the watch hub. `Requests` go one way and `Results` the other, in whole batches and in order. Its package comment has the invariants.

| The replica used to | Now |
|---|---|
| read a figure | It reads a `Summary`. One comes with each entry and each batch, so the consensus loop sees the store as it was at the result in hand. |
| apply, with a callback for each command | It hands over entries, two steps' worth at a time. An entry counts as applied when its outcomes are back. |
| tell the store whether a huge result is awaited | The entry lists the awaited commands. That costs a map lookup for each command. |
| run reads | It confirms rounds. A read follows its entry to the state loop without waiting for that entry's result, so it crosses once each way. |
| ask `ResultOf` before admitting a repeat | A `Lookup`, which borrows its holder's share of memory meanwhile. |
| export and import | `Job`s. A checkpoint, a donor and the backups each have one out at a time, and a copy has one window. |
| work out the users at the end of a stopped cluster's log | A `Forecast`. Until it is back, operators' calls are refused as not serving. |
| count overdue leases | The summary has the count by the last tick's measure, and not by the next one's. |

It came in four commits: the package and the summary, with 90 digests unchanged; the batches, drained within `Step`; delays and stalls in the simulator; and the goroutine.
`Step` still runs the state loop itself if its owner does not. The scripts, the scenarios on simulated hardware and a fifth of the seeds run that way.

## Options

- **One strict queue for everything** was not built. A stale read would wait behind hundreds of ticks that each write a slice of a deletion. Batches are taken in order, and each kind then has a queue of its own.
  The only order across kinds is that a read names its entry, and that a copy begins only when no entry is out.
- **A second backlog for watches' tasks** was written for the simulator, and dropped. It needs its own share of the memory budget, and a stream could be opened before the state loop had heard that the replica serves.
  They go through the consensus loop, as closures that it does not run. That costs them a hop.
- **Timing reads out on the consensus side** would answer them during a stall, but would free a command that the state loop may be parsing. They wait, as they did for the one loop.
- **Sending every probe through the state loop** would wake it for each. A probe's answer waits only if a batch is already 1 ms late.
- **Letting the state loop report its own delay** cannot work when it is stuck. The consensus loop times the oldest batch that has not been taken, less its own lateness, so that a pause of the whole process does not count twice.

## What failed

- Lookups first had a limit of their own, beside the frontend's. About one seed in twenty broke "bounded queues". The check was right.
- With the delay forced to zero, a stuck follower is still found, as *behind*, in 73 ms. **A stuck leader is not found** within the test's second, since a leader is never behind. With the delay it is convicted and replaced in 80 ms
  (`TestAReplicaWithAStuckStateLoopIsFoundSlow`). One that is stuck for `leaderTimeout` also calls itself unfit, as the stand-in for the election that its silence used to cause.

## What the hop costs

Three replicas on loopback, `GOMAXPROCS=4`, folders in memory, even keys, answers unchecked. The host had a load of 90 on 32 cores, so the noise is larger than any difference. Three alternating runs of 1.5 to 2 s:

| | Summary only | Batches, one goroutine | Two goroutines |
|---|---|---|---|
| A lone put by etcd's client, median ms | 1.25, 1.50, 1.87 | 2.23, 1.47, 1.78 | 1.51, 1.20, 1.77 |
| A lone get | 0.89, 1.30, 1.15 | 0.87, 1.11, 1.12 | 1.21, 0.93, 1.14 |
| 40,000 puts of 256 bytes a second, cores of all three | 1.55, 2.34, 1.93 | 1.24, 2.21, 1.81 | 1.91, 1.93, 2.13 |

These runs show neither a cost nor a gain. The highest rate was not measured.

## Next

- The scenarios charge both loops to one simulated thread, so they understate what a replica can do. Give `sim/hardware.go` a second.
- Answers return through the consensus loop, which owns the calls. Once connections' shards own them, results can go there directly.
- The consensus loop still decodes each entry. With identities beside opaque bytes, the state loop could.
- `importing()` is still tested in many files. Most of those ask whether the summary can be trusted.
