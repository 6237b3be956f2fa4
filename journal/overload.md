# Overload

All runs are single ones, on one shared machine, with 3,000 clients that retry three times after 1 s. None gave a wrong answer or lost a lease, except
that one which was starved of CPU for minutes on end, before any of these changes, lost most of its leases. It is left out below.

## The problem

Admission by queueing delay had never been saturated. With replicas capped at one core's time and six times 15,000 commands a second, it collapsed: 8,445 were answered a second,
some seconds had none, latency had not returned 7 s afterwards, and the leader changed four times. (Other work may have slowed the generator in that run.) The logs showed why.

- Doors forwarded all that they held, so 40 MB queued in front of heartbeats, where nothing can be dropped or overtaken.
- The leader is the busiest, so it was convicted, and so was each successor.
- Refused calls waited in the client until their deadlines, and were then retried.

## What was changed, in order

| Step | Set-up | Offered a second | Answered | Leader changes in the burst | Afterwards |
|---|---|--:|--:|--:|---|
| A window at the door; no verdicts in a surge; calls give up early | the same cap | 96,000 | 29,332, as the generator stalled | 4 | never recovered |
| The client throttles each link; refusals start at once in a surge | one core each | 105,000 | 59,136 | 2 | 0.1 s |
| The leader's door takes next to nothing; a surge does not raise the tolerable wait | one core each | 180,000 | 67,013 | 0 | 0.2 s |
| Never fewer than two threads | one core each | 225,000 | 33,554: the generator stopped for up to 10 s, with the replicas idle | 0 | 4.5 s |
| The same with 8 KB values, which one generator can drive (an easier workload, [since withdrawn](test-changes.md)) | one core each | 84,000 | 29,778 | 0 | 0.4 s |

In the last, the best second had 35,683 answers, so the mean is 83% of the peak. Healthy p99 was a noisy 19 ms.

**Wrong guesses.** I first meant to recognise overload by a rise in what is *applied*, but a collapsing leader applies less, so it is the demand that is counted. And I did not
expect the leader's own door to be the trouble: it answers soonest, so it drew 43,000 requests a second from clients that the others had refused.
Larger batches under overload came with the first step, and were not measured apart.

**Still failing: load that creeps.** The same `surge` run ends with steps of 18,000, 24,000 and 30,000 a second. The last two are too small to count as a surge, and cost **five changes of
leader**, with 19,512 of 24,000 answered. A lower threshold would also dull the detector after every hiccup of the clients; that was only reasoned about.

We later tried spacing batches by how long messages queue between replicas, before any overload (`4c8f266`, removed by the next commit), to save a saturated processor their fixed cost. On one core a replica,
with steps from 30,000 to 100,000 a second, it made no difference: p99 24, 34 and 55 ms for the first three against 35, 37 and 49, the same 80,000 at the top, and five changes of leader in each. One run each.

**Still failing: a steady load at a CPU quota.** `overload`, the capped scenario that collapsed at first, now answers 65,271 of 90,000 a second (best second 75,614) and is back in 0.15 s, at `08dd601`.
But its *base* load already makes the leader use up its quota, for a healthy p99 of 55 ms, and the leader changed **nine times** outside the burst, the last before it within a second of its start.
Each new leader is accused only after more than the one-second honeymoon of `health.Patience`, so it does not back off (inferred from the times, not traced).

## Ten seconds without a quorum

| `quorum-loss` | Healthy p99 | Backlog cleared after | p99 within twice healthy after | Leases lost |
|---|--:|--:|--:|--:|
| 60,000 a second on 2 GB | 4.1 ms | about 4 s | **3.7 s** | 0 |
| 20,000 a second on 200 MB | 7.9 ms | under 2 s | **5.8 s** | 0 |

**Both miss the aim of 2 s.** In the first the doors were nearly empty after 1.4 s, while the generator, with up to 190,000 calls waiting in one process, printed nothing for 3 s. In the second,
two replicas later paused for 60 ms each, and one second had a p99 of 516 ms. The cause of those pauses was not found.

Since then the [client's scans](client-backlog.md), the [small state's pause](small-state.md) and the [generator's collections](lab.md#the-generators-collections) have gone. [baseline.md](baseline.md) has the later runs of this and of `surge`.

## One greedy client

In `greedy`, others send 20,000 a second at a p99 of 6.3 ms. With one client keeping 5,000 puts in flight, and getting about 70,000 a second, theirs was 7.1 ms.
With one reading all 200 MB sixteen times at once it was **284 ms**. [huge-reads.md](huge-reads.md) has the causes and the cure. Later runs, on three cores a replica
of a very busy machine, were much worse for the puts: 10 to 34 ms against a healthy 7 to 11, and once a change of leader.

**Wide writes are bounded, not sliced** (since [changed for range deletes](range-deletion.md)). Deleting 100,000 keys of 1 KB stops the loop for 46 to 59 ms (`BenchmarkWidestDelete`, three runs; 179 ms once, on a very busy machine),
and ending a lease that has as many, which sorts them first, for 91 to 124 ms (`BenchmarkFullestLease`). A lease's end cannot be refused, so the put that would overfill it is. Slicing would keep heartbeats going, but every later write and
linearizable read waits for it all the same (reasoned about, not built). The leader puts the limit in each entry, so replicas with different flags agree, and old logs replay as they ran.
The same goes for "no space" from the memory budget, which lets the leader use an estimate that need not be deterministic.

## The memory budget

One replica with `--memory-budget 512MiB` refused the 1,520th value of 100 KB, took 6,000 overwrites, a delete and then a new key, and peaked at 361 MiB. With the default budget,
the full-size `worst-case` peaked at 3,975 MiB. No run has filled every queue at once.

## Duplicates

A copy that meets its original at one door shares its answer. One whose original has been applied is now answered from the kept result, if the client marks it as a repeat.
A hedge at another door, while the original is still uncommitted, does cross the log: stopping it would cost the leader a lookup for every command, to save at most one in twenty.
