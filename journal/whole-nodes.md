# Whole nodes in virtual time

## The problem, and how we knew

The [simulator](simulator.md) runs the pure core, and stands in for everything around it. A review counted 39,000 lines that it never runs: `node`, `peer`, the servers, the relay and the client.
Those held 26 of the 48 tests of open bugs. Faults reached them only in the [lab](lab.md), in real time and mostly as root, or in tests that each script one case.

## Options

- **Make those layers pure, and simulate them.** That would replay exactly. But their job is goroutines and I/O, and what could be made pure already was ([shared-client-logic](shared-client-logic.md)). Not tried.
- **Run the lab for longer.** It has real sockets, but a busy machine changes what it finds, so it cannot require that no call fails.
- **Run the real code under `testing/synctest`,** which we chose. A busy machine then changes no timeout. The price is that a seed fixes the faults, and not the order of goroutines.

## What the product had to give

| Need | Seam |
|---|---|
| Listening | `node.Config.Listen`. Three places had assumed that a connection is a socket. |
| Dialling | `dial.WithFunc`, in the context. A field would have had to pass through the transport, the witnesses, the forwarder's relay and the client's public configuration. |
| The data folder | None: `Config.WrapFolder` existed. |
| The run record | None. Each process gets a real folder in memory, which a kill copies and a power cut empties. |
| Pollers | None. They start only for a real socket. |

Goroutines cannot be killed. So a kill waits until all are blocked, takes the process's connections, disk and record away in that instant, and lets it stop with no effect on anything.

Virtual time passes only while every goroutine waits on something that the runtime knows to be inside the test. Three things were not:

- `wal`'s lock on its files was a `sync.Mutex` held across syncs. It is now a channel. So is `datadir`'s, which a later seed found.
- `etcdapi.Server.EndWaits` waited inside a `sync.Once`. It now waits after it.
- etcd's client waits on a package-level channel that is never closed. The test sets that to nil, through `go:linkname`.

We considered overlaying the runtime so that a wait for a mutex counts as idle. That would end this class of trouble, but a plain `go test` would no longer work. Instead a watchdog prints the goroutine that holds time up.

Each seed runs in a process of its own, so a panic or a hang costs one seed, and its story is kept.

## What is checked

The [checker](lab.md) judges every answer. The harness adds these rules:

- Whoever writes under a lock is first in its queue, by etcd's recipe or by the Lock service.
- A watch ends only as compacted, and only if its next revision may have been. No event follows a progress notice that covered it.
- Within 15 s of the last repair, every server serves. Every client can then write and read, every watch catches up, abandoned leases end, each lock can be taken, and the replicas' hashes agree. etcd's client is also given gRPC's longest backoff.
- A third of the seeds are *mild*: a majority and one relay are always sound, and faults last up to 15 s. No call of Steadyhand's client may fail in those, and no client with several endpoints may lose a lease.
- Every process stops when it is told to, and leaves no goroutine.

## Planted bugs

`scripts/planted-bugs` requires that each is caught, by the kind of failure that its patch names. It also requires that the simulator's tests do not import the patched package, which shows that no number of their seeds could catch it.

| Patch | Layer | First caught by | As |
|---|---|--:|---|
| `nodes-synced-before-sync` | `node`'s writer | seed 2 | two acknowledged writes with one revision |
| `nodes-relay-resumes-one-late` | `relay/feeds` | seed 1 | a watch that missed a change |
| `nodes-hedge-without-identity` | `node/forward` | seed 3 | one put at two revisions |
| `nodes-write-sent-elsewhere` | `etcdapi` | seed 3 | the same |

Those are single runs, and another may need a few more seeds. The script allows 100.

## What it found

[B1870](bugs/b1870-stopped-relay-keeps-a-join.md), a call that a stopping relay never answered, failed 9 of the first 160 seeds.

Two other kinds of failure were the harness's own.

Six of the first 60 seeds failed because an abandoned lease of 2 s lasted over 4 s. Each was of etcd's client, and promise 6 gives such a lease 5 s more if the relay that renewed it falls silent.
One had no relay, but its replica was forwarding. We first added 5 s to the time of the renewal, which failed again when an outage used them up.
The checker now allows 5 s *with a healthy quorum* for those leases. It does so for every lease outside mild seeds too, since the promise has the same lag after slow commits. No run had needed that, and the simulator holds the tighter bounds.

The checker at first ran inside the test's virtual time, where the limit of 2 s on its search never came. One seed searched until the watchdog stopped it.

We ran 332 seeds as the harness grew. The last 152 had users, TLS, and full and failing disks. None lost a write, gave a wrong answer, or failed to recover.
All 17 failures are described above, and about the last 100 seeds all passed. That bounds false alarms only to about 3 in 100 seeds. One seed also passed under the race detector.

A seed of three replicas took 4 s of one core on a quieter machine, and the average was 15 s on a saturated one. The profile is flat, with a third in the replicas' loops. `scripts/test` runs 16 fresh seeds, and its quick gate four fixed ones.

## What lies outside

- **Real sockets.** `rawtcp`, `epoll` and the pollers do not run, nor do the writes that are tried without blocking. The servers use the goroutine for each connection that they use off Linux. Their parsing and their handlers are the same.
- **The kernel's counts,** from which a replica learns its link's rate, its losses and its unread input.
- **Processors.** Computing takes no time, so nothing is ever starved or overloaded, and no process can be frozen. A race shows only if it fits within one instant, or spans a wait.
- **Flags and memory.** `cmd/steadyhand` and `heap` do not run.
- **Features that the load does not use:** changes of members, backups, JSON, elections, JWTs and proxies.

## An abandoned lease that ended late

Seed 180378708540 failed once: two abandoned leases of 2 s still had their keys after 4.2 s, while the former leader's input was stalled and another replica's disk was full. Six more runs of that seed passed.
In those, with the lag traced, renewals had waited 1.5 s at a replica that had no verdict, and promise 6 lets expiry lag by that. In the failed run, calls waited 2.3 s at the former leader.
So the product probably kept its promise, and the test, which allows Steadyhand's client no lag in mild seeds, probably asks too much. That is not proved, since the failed run had no trace, and the test was left as it was.
It has since been [replaced](fresh-seeds.md#the-late-expiry) by one that follows the lag that the ticks really carried.
