# Keeping an overload in the clients

**A replica marks the answer to a write that queued, and the client then keeps fewer writes in flight, as TCP does with explicit congestion notification.**
With load creeping to twice saturation, the worst 2 s window kept 54 to 74% of the peak goodput before. It now keeps 87 to 91% with one core each, with next to no unknown outcomes, no verdicts and flat memory. **With equal quotas it is less, and the aim of 90% is missed.**
[capacity.md](../docs/capacity.md#more-load-than-the-cluster-can-answer) has the rules, and [data/congestion.txt](data/congestion.txt) the runs.

## The problem

The simulator kept over 90% of its goodput, and real replicas on one core each did not. The simulator charges a fixed cost for each command. A profile, cut into 2 s windows,
showed that the real cost rises with the length of the queue, from about 10 µs to 13 to 16.

| Part of a follower's work, µs for each command | At saturation | Deep in overload | Why |
|---|--:|--:|---|
| Applying | 2.0 to 2.4 | 3.1 to 4.1 | A session holds four results in itself. With more unanswered they spill into a tree, a map and a heap. A write that times out retires its session, whose results then stay for five minutes. |
| The door's sweeps | 0.1 | 0.3 to 0.6 | They walk the whole queue. |
| First touch of memory | 0.2 | up to 3.9 | The heap grew with those results, and the log with a checkpoint that never ended. |
| Sending and receiving | 3.8 | 3.2 to 4.6 | A refusal or a time-out costs as many packets as an answer, and is retried. |

The door held a full second of calls before it refused any, since a queue that gains under a quarter of what is answered does not count as growing. So calls were forwarded just
before their deadlines. Followers fell 150 ms behind and drew verdicts, whose clients then overloaded the next follower. All of it follows from the queue being in the replicas.

## What was tried

Each row is one run of the lab's `creep`, with one core for each replica and `--rate 15000`, unless it says otherwise. The machine was shared with compilers and tests, so small differences mean nothing.

| | Least share of peak goodput | Unknown outcomes | Verdicts |
|---|--:|--:|--:|
| As it was (`a2e84b2`); twice more under the profiler | 59%; 71%, 74% | 82,525 | 6 or more |
| No clients on the leader, and verdicts not passed on to clients | 48%; 62% | 62,839 | |
| The same, and no checkpoints | 76%, of a low peak | 98,553 | |
| **Marks alone**, for a write that waited a round trip for the door's window | 55%, 65%, 60%, 28% | 15,568 to 71,108 | 3 to 8 |
| The same, with [checkpoints that keep up](#checkpoints-that-keep-up-which-lost) | 72% | | 5 |
| Marks for any write that took 40 ms, with those checkpoints | 86% | 0 | 0 |
| **Marks measured from the quickest round trip while processors are saturated**, with those checkpoints | 86% | 0 | 0 |
| The same with equal quotas (`creep-quota`) | 88% | 0 | 0 |
| The same, and a window of at least two (`daed84d`) | 85% | 1 | 0 |
| That, with more chunks of a checkpoint in flight but one for each step | 92% | 12 | 0 |
| **That, with checkpoints as they were: as committed** | 91% | 0 | 0 |

**The first marks gained nothing.** They ended the refusals, but the door's window follows a base round trip that is itself 40 to 55 ms on a saturated core. With a queue as long again, 20,000 writes were still in flight, and results still spilled.

**A fixed 40 ms works, and cannot be kept.** Where a write takes 60 ms with no queue, as on a starved host or between sites, every answer would be marked and every client held to its least window.
Delay alone cannot tell those cases apart. The use of processors can: if this replica or the leader has none to spare, the delay is a queue. And that test ends by itself if clients slow down too much.

**A window of one** makes a client's writes queue behind each other below the cluster's capacity. At about 80,000 a second, 758 and 1,077 failed in a window with it, and none with two (one run, and without quotas).

The window counts writes, and not copies on a link as the throttle for refusals does. So it holds back no hedge, read or renewal. The two were not merged: refusals also cover reads, and clients that share a replica with etcd's.

## Checkpoints that keep up, which lost

A checkpoint [ends only by outrunning the writes](export-by-revision.md). Under saturation none does: one runs for 22 to 25 s and writes over 1 GB for 50 MB of keys, while the log grows without being recycled.
We took that for a cause of the loss, and lifted three limits in turn. All three runs have the marks.

| Limit | Remedy, added to those above it | The longest checkpoint | Least share; peak | Disk at the end |
|---|---|--:|--:|--:|
| A flush that waited for a processor was taken for a busy disk | It is not charged for that | 25 s | 91%; 97,900 | 3.8 GB |
| Four chunks in flight, each taking tens of milliseconds to come back | 32 | 25 s | 92%; 89,100 | 3.5 GB |
| One chunk for each step, where a step applies as much | As many as the step has earned | 7.6 s | 85%; 95,500 | 1.9 GB |

Keeping up means writing everything twice just when the replica has least to spare, and the three runs that did so kept 85 to 86%. So the last two remedies (`daed84d`) were removed by the next commit.
The price is that a lasting overload lets the log reach 6 GiB, and the checkpoint then runs with no pacing. A 30 s creep does not get that far.

## The runs for the record

These are of `157fde6` with `--rate 16000`, on an otherwise idle machine ([raw](data/who-leads-referee-3.txt)). No run changed its leader or lost a lease, and p99 was normal again within 200 ms in all.

| Scenario | Least share of peak goodput | Peak goodput | Highest load over that | A fixed loop's slowest window over its fastest, during the overload |
|---|--:|--:|--:|--:|
| `creep` | 90.9% | 107,900 | 2.01 | 0.55 |
| | **88.5%** | 115,400 | 1.88 | 0.78 |
| | **87.2%** | 112,200 | 1.93 | 0.67 |
| `creep-quota` | **77.4%** | 101,400 | 2.13 | 0.33 |
| | **19.5%** | 84,900 | 2.55 | 0.55 |
| | **88.6%** | 88,800 | 2.44 | 0.87 |

The last column is a loop of fixed work on another core. This machine's cores change speed by more than the tenth that the scenario allows, and in the run with 77% the goodput rose as the loop did.
In the run with 19.5% the generator printed nothing for over 3 s, although it collected no garbage and the loop ran on. We do not know why. Its other windows kept 84% or more.

## Wrong guesses

- **That the leader's own clients were the cause.** The best windows were those in which it had a verdict, and so no clients. Keeping them off it for good changed little.
- **That the checkpoint which never ended was a cause.** See above.
- **That it was the generator.** It uses 8 to 14 cores in overload, and a fixed loop on another core does run up to 40% slower then. That bounds how flat the figures can be here, but the same generator sees 91% now.
- **That refusing sooner would do.** It was only reasoned about: a refusal costs packets, and is an error for etcd's clients.
- **That the window halved.** As first committed it lost a whole write for each mark, and so fell to two in one round trip. Quiet clients are at two anyway, so the runs above did not show it. Reading the code did.
- **That a call could be given up for the window as for a refusal.** A change of leader closes the window for a moment, and a write with a deadline of 2 ms then ended as "too many requests". That failed
  [seven commands on separate machines](noisy-machines.md#the-latest-runs). A write now waits for the window for at least 100 ms, or until its deadline.

## Limits

- etcd's own clients get no marks, so for them the queue is in the replica as before.
- The simulator has the window but not the rising cost, so there the marks only cost something. In its `creep-quotas` (one seed) goodput is 3% lower and 125,000 commands fail where 87,000 did. Without quotas nothing changes.
  `TestAnOverloadWaitsInTheClients` holds the rule: the replicas hold 7,000 to 8,000 writes with it, and 41,000 to 61,000 without.
- A replica whose loop is saturated while it has idle cores marks only by the looser limit.
