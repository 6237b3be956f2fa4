# Packet loss: count it, then hide it

**Problem.** With under 1% loss on the leader, its connections stall one at a time for 200 ms. Each stall is seen by one
follower, so no majority accuses the leader, and the follower is convicted of being behind.

**First attempt: only hide it** (fb7903c, removed in 492c113). Linux 6.15's socket options give an 11 ms least timeout and an 8 ms delayed
acknowledgement, on peer connections. One run each of `mixed` traffic at 20,000 a second, with a healthy p99 of 4.5-4.8 ms:

| Loss on the leader | Kernel's timeout: recovery, settled p99 | Short timeout |
|---|---|---|
| 0.3% | 500 ms, 9.8 ms; followers wrongly convicted three times | 0, 5.0 ms |
| 1% | 600 ms, 4.6 ms | **8,250 ms, 12.7 ms** |
| 10% | 100 ms, 4.5 ms | 100 ms, 7.0 ms |

It shrinks each stall until the detector cannot see it, but p99 still can. A fault that is plain gets cured sooner than one that is half hidden.

**Second attempt: count it** (a2d38cd), which we kept, with the short timeout back beside it. Each sender reads the kernel's counts for
its log connection, less what the peer says it had received after all. Reports carry the counts, so both ends know both directions, and
a link that loses only one way is seen too. `health.lossGauge` accuses once a link has lost six packets more than 0.1%, plus twice
what a quorum's links lose, in at least three separate looks. Kernels without the options still count.

At 60,000 writes a second on a quiet machine, one run each, with a healthy p99 of 7.6-8.2 ms:

| Loss | Recovery | Stalled |
|---|--:|--:|
| 0.4% on the leader | 450 ms | 200 ms |
| 1% on the leader, twice | 0, 0 | 0, 0 |
| 3% on the leader and a follower | 200 ms | 200 ms |
| 10% on the leader | 50 ms | 100 ms |
| 10% on the leader for 200 ms in each second | 100 ms | 100 ms |

The verdict now also reads as an operator would want: "loses 0.9% of packets against 0.0% on its peers".

**What it got wrong.** On virtual machines whose link the leader's own fan-out fills, the leader was convicted for packets that its
load had dropped, and so was the next. Loss is therefore not counted during a surge, or on a new leader's links for half a second.
A link that is full all the time still draws verdicts, and only `health.Patience` slows them.

**CUBIC in place of BBR** came with it, because BBR was the suspect in one cell of [the sweep](sweep-cells.md). It was not measured
alone. Between virtual machines, followers were still judged 80 ms behind now and then afterwards, so BBR was not the whole cause there.
