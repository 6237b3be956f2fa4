# The lab

The lab has to be believed when it says "clean", at 20,000 commands a second for half an hour, and
against any server. It was written from the promises alone, without reading the server's code.
All figures are single runs on a 32-core machine that was busy with other work.

## Checking 36 million operations

Porcupine alone cannot: its search is exponential in the number of overlapping operations, and a
stall of a few seconds overlaps hundreds on a hot key. Even on keys of at most 5,000 operations it
ran out of its time on ten keys, where the lab stops trying, in every random run.

So the main check takes the store's revisions as the claimed order and tests every answer against it.
Real time needs no sort: a table of the first answer at or after each revision is enough. Porcupine
stays as a second opinion on up to 200 keys (176 to 200 were decided in those runs). It is not
redundant: a unit test has a delete of a missing key that only porcupine catches.

The record goes to a file and is read three times. Keeping it in memory would cost several GB, and
checking in windows would lose the writes of unknown outcome that land long after they were sent
(both only reasoned about). A synthetic record of 50 million operations, 20 million of them writes,
over 2 million keys, took 2.2 GB on disk, and 221 s and 2.0 GB of memory to check.

Against an in-process store that takes 3 ms, 3,000 clients sent and recorded 60,000 writes of 1 KB a
second on 1.7 cores, with a p99 of 5.4 ms. That leaves out the client library's cost.

## Power loss

Killing a process loses nothing, because the kernel still has its writes. A FUSE file system that
forgets could also tear writes and drop directory entries, but it puts a user-space process in every
call, and would be our own idea of what a disk does (reasoned about, not built). Instead each replica
gets a real ext4 on a loop device, shut down with `EXT4_IOC_SHUTDOWN` and no flush. The same volume
gives a true ENOSPC. The price is that ext4's journal hides a missing directory sync.

That it bites: etcd with `--unsafe-no-fsync` did not come back at all after a power loss of all
five. With its disks synced by hand four seconds before the cut it did, with 4,156 violations.
Ordinary etcd lost nothing.

## Delay without netem

The development kernel has no netem and no nftables `queue`. nftables' `fwd` diverts a host's frames
to a tap device only while the fault lasts, so the healthy path has no user-space hop. Each line is [a process of its own](bugs/b2170-delay-lines-in-the-generator.md). 20 ms on etcd's
leader moved its p50 from 14 to 56 ms. The netem path, and cgroup v2 on a real kernel, have never been run.

## What "a healthy quorum" means

An abandoned lease must go within TTL + 2 s of time with a healthy quorum. Asking the fault schedule
would not work for remote clusters, and asking the server would trust it. The history itself is used:
100 ms count if some write sent in them was acknowledged within 50 ms. The first run caught etcd, which
gives every lease a fresh TTL at a change of leader: a 3 s lease was still there after 7.4 s, 6 of them healthy.

## Wrong guesses

- Goodput first counted commands by when they were due, and so showed the full rate for two
  seconds in which a starved etcd answered 47. It now counts answers by when they arrive.
- Renewals first shared each client's limit on commands in flight. In a stall they were not sent, and
  `leases_lost` could blame the server for that. They now have their own limit.
- The random schedule first used a partition of three or four replicas as a majority outage. One side
  of that is still a majority. It now cuts every link.
- A short `full` fault at a low rate did not show in Steadyhand's logs at all. It took 25 s of 4 KB
  writes at 3,000 commands a second to see ENOSPC there, so short random runs test it only lightly.

## The generator's collections

3,000 clients share one heap here, as real ones would not. We believed that a collection which is asked for runs on spare processors. The runtime's trace says otherwise: with thousands of goroutines, each is made
to do a lump of the work when it first allocates, and two thirds was done that way. So it stops every client for 40 ms. With the 130,000 goroutines of an overload it took 1 to 3 s, and that, not the
cluster, was why `surge` had missed: without a collection it offered its full load, was answered at its peak rate, and was back in 0.4 s. The generator now collects just before the load, counts bursts when it sizes its heap,
and takes a small heap for a run too long to fit, since sweeping 30 GB seemed to cost seconds.

Two more of its own stalls were found by their regularity. One came a minute after the generator started, whatever the scenario: the server's rule for collecting when idle applied to it too, and stopped
the clients for 0.3 to 1 s. We had put that down to the second replacement in `replace-member`, and to the aftermath of `quorum-loss`. The other was in a run's last 100 ms, as the first clients to finish
ended their 300,000 goroutines.

The first plots had shown today's server with a far worse tail than the baseline's, and the generator using two more cores against it. Run in turn, twice each, there was no such gap, and none in the next set of plots.
The earlier runs had not alternated, and had the stalls above. That accounts for the tail at most. The two cores were never explained.

## The exact rules

[The manual](../docs/internals/testing.md#the-lab) says how to use the lab. This is the full reference, at cluster version 4.

[sweep-cells.md](sweep-cells.md) has the table of a `lab sweep`, beside etcd's. `--kinds`, `--targets` and `--modes` make a smaller one.
`--server etcd` runs the `etcd` on root's `PATH`, and `--cores-per-replica 4` needs more than twenty cores.

A fault is also `SKIPPED` if earlier ones still hold the replicas that it needs. That fails the run, unless the schedule is random. The record goes to disk as it is made, at about 45 bytes an operation.

### Scenarios

A scenario is JSON, and every field is optional. [The built-in ones](../internal/harness/lab/scenario/builtin) are examples.

| Field | Default | Meaning |
|---|---|---|
| `seconds`, `seed`, `replicas` | 30, 1, 5 | |
| `standbys`, `swap_delay_s` | 0, 30 | so many more machines are added as [standbys](../docs/standbys.md); a fault picks only voters |
| `round_trip_ms` | 0 | half of it delays all that each replica sends; it needs root |
| `clients`, `rate` | 100, 2000 | commands a second over all clients, on a Poisson schedule that never waits for answers |
| `bare` | false | each client is one connection to one replica, written once a millisecond, without the client library. Every answer is still checked. Nothing is hedged or retried, so it is for healthy replicas at rates that real clients cannot offer, as in `peak-writes` and `peak-mixed`. Not with `--secure` or `--stock-client` |
| `keys`, `value_bytes`, `zipf` | 20000, 256, 1.1 | stored beforehand; a `zipf` of 0 is uniform |
| `mix` | all of them | weights of `put`, `get`, `cas`, `delete`, `list` (20 keys), `counter`, `lock`, `renew`, `job` |
| `jobs` | 200 | `job` creates a key with a new name until so many exist, and then by turns deletes the oldest |
| `leases`, `lease_ttl_s` | 40000, 12 | cut to as many as `renew` reaches four times a TTL; four more are always being abandoned |
| `own_leases` | false | instead, each client holds one lease and renews it three times a TTL, on top of `rate` |
| `reconnects` | | at each `at_s` every client's connections are cut; its figures cover `for_s` |
| `watchers`, `watched_updates_per_s` | 20, 20 | each watches the same eight keys; a quarter keep closing and resuming |
| `timeout_ms`, `retries` | 5000, 0 | retries by the application; with Steadyhand's client, under the write's identity |
| `bursts` | | the rate times `factor`, from `at_s` for `for_s`; with `creep`, it rises steadily to that halfway, and falls again |
| `window_s` | | also give figures for each stretch of this length, as `long-writes` does for each minute |
| `ramp` | | for each window, the share of `rate` to offer; its first two seconds are left out of its figures |
| `must_not_fail` | false | a failed command fails the run |
| `expect` | | [limits on the figures](../docs/internals/testing.md#limits-on-the-figures) |
| `serve_within_s` | | a replica that does not serve so soon after its fault ends fails the run; checkpoints are listed too |
| `hogs` | | one more client, not timed, with `calls` in flight of a `command`: `put`, or `range` over every key; from `at_s` for `for_s` |
| `cpu_limit` | none | percent of one core for every replica, to make overload reachable |
| `serve_flags` | | more flags for the replicas, unless `--server` is given |
| `archive` | false | an [archiver](../docs/backup.md#archive) follows the load, and its archive is restored after the run |
| `disk_mib` | 16384 | the size of a replica's file system, when it has its own |
| `own_disks` | false | give each replica one, though no fault needs it |
| `memory_mib` | none | the limit of each replica's cgroup. It needs root, and the data goes on a real disk, since files in memory would count |
| `stretch` | false | `--duration` moves the faults in proportion |
| `workers` | | [programs in other languages](../docs/internals/testing.md#workers-in-other-languages) |
| `faults` | | see below |
| `random` | false | add faults drawn from the seed |

A client has at most 64 commands and 64 renewals in flight; one more counts as failed, as does one that the generator is 10 s late for.
The generator seldom collects garbage, and from 50,000 a second, in a burst too, takes up to a quarter of the machine's memory to avoid it, so its figures leave out pauses that an application would have.

### Faults

    {"at_s": 10, "for_s": 12, "kind": "cpu", "amount": 5, "target": "leader", "count": 2, "on_ms": 500, "off_ms": 1000}

`target` is `leader`, `follower` or `all`, chosen at `at_s` among the replicas that have no other
fault; `count` adds followers. `on_ms` and `off_ms` make a fault intermittent.

| `kind` | `amount` | How | Root |
|---|---|---|---|
| `cpu` | percent of one core, per `period_ms` (100) | cgroup v1 or v2 | yes |
| `loss` | percent, both ways, client links too | nftables, at the receiver, on wire-sized packets | yes |
| `delay` | ms, on all that the replica sends | netem, or else a tap device and a delay line | yes |
| `bandwidth` | Mbit/s out | tbf | yes |
| `partition`, `mute`, `deaf` | | between the targets and the other replicas: both ways, outward, inward; clients still reach all | yes |
| `partial` | | only the links among the targets are cut | yes |
| `fsync`, `write` | ms added to each call | a seccomp listener (Linux 5.19) | |
| `fail-sync` | | the same; every sync returns EIO | |
| `pause`, `kill` | | SIGSTOP; SIGKILL | |
| `restart` | | SIGTERM and a new start, for one target after another, spread over `for_s`; none before the last serves again | |
| `power` | | the process is frozen, its link goes dark, and its ext4 is shut down without a flush | yes |
| `full` | | a filler takes all the free space of its ext4 | yes |
| `replace-member` | | `steadyhand member replace` swaps the target for a new machine, which needs cores of its own; `serving_again` is how long that took | |
| `move-leader` | | etcd's `MoveLeader`, from whoever leads to the next member, every `period_ms` (1000) | |
| `backup` | | `steadyhand snapshot save` from the target, however long that takes; the file is restored after the run | |
| `wipe` | | killed, and restarted with no data | |
| `rollback` | | paused and copied at the start; killed and restarted on that copy at the end | |
| `corrupt` | bits | killed, and restarted with bits flipped in random files | |

Replicas are always restarted with the same flags. One that exits by itself is restarted after a
second, as a supervisor would do, and counts as a crash unless a sync of its had been failed.

A random schedule deals out every kind, one or two at a time, and every fourth episode takes a
majority. The lab stays inside the promises: it skips a `wipe`, `rollback` or `corrupt` that would
leave a majority of disks damaged, counting each until that replica serves a linearizable read again.

A scenario that has `power`, `full` or `random` runs on loop devices, and one that has `write` or
`random` sends every `write` call, sockets included, through the listener. Both cost latency, so
measure speed with scenarios that have neither.

### Figures

Times are in milliseconds. Latency runs from when a command was due, and a failed one counts as
infinitely slow (`1e9`, shown as `never`). The first three seconds are left out. The line printed
each second describes the commands that *ended* in it.

| Field | Meaning |
|---|---|
| `healthy_p50`, `healthy_p99` | until the first fault or burst |
| `goodput_per_s` | answers that arrived, whenever they were due |
| `received_per_offered` | commands that reached the replicas, hedges and retries included, for each one that was due |
| `stalled` | total length of the 100 ms windows whose p99 is over 25 ms |
| `recovery` | from a fault's start until p99 is within 2x `healthy_p99`, both over the next second and over the rest of the fault |
| `settled_p99` | from 5 s into a fault (or halfway, if sooner) to its end |
| `recovery_after` | like `recovery`, from the end of a fault or burst |
| `leader_changes` | as seen by asking every replica who leads, 20 times a second |
| `leases_lost` | leases that expired although their holders kept trying; a violation only if a renewal was *acknowledged* in time |
| `whole_again`, `stuck` | from the end until every replica, asked directly, serves a linearizable read; those that never did |
| `serving_again` | for each replica of a `restart`, from its start until it serves a linearizable read; with `serve_within_s`, also from the end of any other fault |
| `checkpoints_at_s` | with `serve_within_s`, when each replica's log said that a checkpoint was written |
| `windows` | for each window: latency, the cores of all replicas, of the busiest and of the clients, and one replica's peak memory and disk use |
| `size` | the values stored beforehand, the resident memory that they took, and the most memory and disk under load |
| `backups` | each one's size, and the time to save and to restore it |
| `replicas` | each one's CPU, and its peak memory and disk use in every `sample_s` seconds |

A fault's figures stop where the next begins. If it restarts a replica, they include the catch-up.

#### Limits on the figures

Those of workers, and these four, pass or fail by their figures, and print each with its limit. They need a large and otherwise idle machine.

    sudo steadyhand lab run handovers --cores-per-replica 4    # a forced change of leader every second, at 60,000 a second
    sudo steadyhand lab run creep-quota                        # up to twice saturation and back, with equal CPU quotas
    sudo steadyhand lab run creep --cores-per-replica 1        # the same, with a core each and no quota
    sudo steadyhand lab run standbys                           # two voters go slow and are swapped, and then two more go slow

| In `expect` | Limits |
|---|---|
| `p99_factor` | p99 over the whole of each fault, as a multiple of `healthy_p99` |
| `max_healthy_p99_ms` | `healthy_p99` itself, so that a bad start cannot make the rest look good |
| `recovery_within_ms` | the `recovery` from each fault |
| `swaps`, `swap_within_s`, `swap_p99_factor` | how many voters become standbys; how long into its fault each does; p99 in the two seconds around that, as a multiple of `healthy_p99` |
| `min_leader_changes`, `max_leader_changes`, `max_leases_lost` | those counts, over the run |
| `overload` | from below, the highest load of a creep as a multiple of its peak goodput, each in any one window |
| `goodput_share` | from below, the goodput of every window whose load is at or above that peak, as a share of it |
| `normal_within_ms` | the time until p99 is within 2x healthy again, from when the load has fallen back to the highest at which it was so on the way up |

Saturation depends on the machine. A run that does not reach twice it fails on `overload`, and needs a higher `--rate`.
A creep lasts 60 s, in which the generator may have to collect garbage: under overload that stops it for seconds. The summary says if it did, and such a run should be spread over several generators.

#### Small and large states

    sudo steadyhand lab run small-machines    # 100 MB, in 512 MB of memory and 1 GB of disk, with no flags
    sudo steadyhand lab run large-state       # 1.5 GB, at 60,000 mixed commands a second
    sudo steadyhand lab run large-state --keys 12000000 --duration 5m --dir /var/tmp    # 15 GB

Each takes a backup, kills one of its three replicas and wipes one, all under load. It prints p99, the memory and disk, and the time to
save, to restart, to rebuild and to restore. Give it longer on a slow disk, or a step may be `SKIPPED` because the last has not ended, which fails the run.
[performance.md](../docs/performance.md#small-and-large-states) has the results.

### Checks

Every value names the request that wrote it, and the store's revisions give a claimed order, so
[the checker](../internal/harness/checker) can test every answer in nearly linear time. A violation gives its times in Unix seconds.

| Promise | What must hold |
|---|---|
| `linearizable` | The order of revisions agrees with real time, and each read and comparison shows the last change before it. Porcupine searches up to 200 keys again without that order. A write that Steadyhand's client called "not applied" never shows. |
| `durable` | No read misses an acknowledged write. At the end every key is read back. |
| `exactly-once` | No value has two revisions, every revision has a cause, and a counter's version equals its increments. A quarter of the increments hang up in flight and retry with `client.WithIdentity`. |
| `watch` | Every change, once and in order, up to a last write after the load; or an error that says why not. |
| `lease` | Never gone within a TTL of sending an acknowledged renewal. If abandoned, gone within TTL + 2 s (stricter than [the promise](../docs/guarantees.md#6-leases), which allows more while renewals queue) of time with a healthy quorum, which is any 100 ms in which some write took under 50 ms. |
| `fencing` | A lock's token is the revision that acquired it. A write under an old token is refused. |
| `convergence` | At the end, every replica's own copy of every key without a lease is the same. |

etcd gives every lease a fresh TTL when its leader changes, so it can fail the `lease` check.

### Restarting the relays

    steadyhand lab relays --dir /dev/shm                 # 40,000 workers, eight relays, five replicas
    steadyhand lab relays --workers 1000 --relays 2      # for a laptop

This stops each relay in turn with SIGTERM, and starts it again. It runs on loopback, with TLS, and needs no root. Each worker is etcd's own Go client, with its own user and two relays as endpoints.
It renews a lease, writes its key once in each TTL with a timeout of 5 s, and watches a setting that changes during every restart. Half the workers have a password, hashed at bcrypt's lowest cost.
The others have only a token, which is older than `--auth-token-ttl` by the first restart. The last line is JSON, and the exit code is 1 if a call fails, a lease is lost, or a watch ends, skips or repeats.

### Other clusters, and several machines

`lab load` sends a scenario's load to any endpoints, reads everything back, and leaves a record.
It writes only under `--prefix`, which must be unused, and leaves its keys there.

    a$ steadyhand lab load machines --endpoints $URLS --prefix /try1/ --part 1 --parts 2 --record a.rec
    b$ steadyhand lab load machines --endpoints $URLS --prefix /try1/ --part 2 --parts 2 --record b.rec
    steadyhand lab check --exclusive a.rec b.rec

The parts share out the scenario's clients and rate, and contend for the same keys, so give them the same scenario and
flags. They store the keys, wait for each other, and start together. `lab check` takes all their records.
It checks them as one history, and merges every latency, so its p99 is the whole fleet's. It also gives the *reach*: the time
from sending a change to a watched key until 99% of the watchers had it.

The parts' clocks need not agree. When one part sees a value that another wrote, that bounds the offset between their clocks at that moment.
`lab check` follows those bounds through the run, allowing 500 ppm of drift between them, and gives each operation the earliest and latest times on part 1's clock
that they permit. It prints each offset and its uncertainty, which is about the shortest time from one part's write to another's read, and is never taken as more than 25 ms.
A read that is stale by less can hide. If the parts share too few values, or a clock jumps, it says so and stops. Then give `--clock-error`, which takes the clocks as they are and allows that much
between them: too small a figure invents violations, and too large a one hides stale reads. The load and the faults still start by each machine's own clock, so an offset shifts a `recovery` by as much.

`--exclusive` says that nothing else wrote to the cluster, and `--jumps` how many times the revision [jumped](../docs/backup.md#revisions). A write that was lost by then is still a violation.
Add `--stock-client` for etcd. Replicas are not compared in this mode.

The faults are yours to cause, or start each replica, of Steadyhand or etcd, under `lab replica`:

    sudo steadyhand lab replica machines --endpoints $URLS --self http://10.0.0.1:2379 \
        --prefix /try1/ --parts 2 --device eth0 -- steadyhand serve --name a ...

It takes no orders. It reads the starting time from the load's keys, asks all the replicas who leads just before each fault, and injects those
that fall to it: steady `fsync`, `cpu`, `loss` and `pause`, one at a time. Its log says what it did, so read that.
A fault that finds no leader is logged as `SKIPPED`; the server goes on, and the command fails when it is stopped.
Then add `--faults` to `lab check`. `loss` needs nftables, and hits **all TCP on `--device`**, your shell's too. If the program is
killed outright meanwhile, `nft delete table netdev steadyhand_lab` and `ip link delete lab-sink` undo it.
[performance.md](../docs/performance.md#separate-machines) has results.
