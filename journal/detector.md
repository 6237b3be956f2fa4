# Telling that a replica is slow

**This detector has been replaced: see [who-leads](who-leads.md).** It, and the script named below, are at `9e4ca84`.

## The problem

Healthy machines pause: a follower under load heard nothing from its leader for over 5 ms a few times in 10 s, and for
over 15 ms once a minute. A replica that loses 25 ms twice a second is not much different, and ruins the p99. A detector
must tell them apart with nothing to tune, and each wrong verdict moves clients and perhaps the leader.

## Options

In all of them a verdict takes a majority's accusations. They differ in when a replica accuses.

- **Fixed timeout**, 15 or 30 ms: one late probe is enough, and nothing else counts. Disks and lag keep their own acute limits, 150 and 60 ms.
- **First** (`internal/core/health` at `5f2d716`): also a leaky bucket of time spent late, where late is 4 ms beyond twice what a quorum takes at that instant.
- **Present**: late is also measured against the quorum's recent p99, and a second bucket catches a small delay that is always there.

## In the simulator

    scripts/compare-detectors    # about ten minutes; the first version needs the repository's history

Five replicas, 330 requests a second, a probe every 5 ms, a 1 ms fsync. Each detector runs in today's replica, and meets the
same pauses on seeds 1 to 20. Measured just after `d7a8b01`.

| Host | Pauses of each machine | A probe's p99, follower / leader |
|---|---|---|
| quiet | 5 ms every 3 s and 15 ms every minute, on average | 0.3 / 0.3 ms |
| noisy | exponential, mean 1.4 ms, 8% of the time; a quarter longer on the leader | 3.7 / 4.8 ms |
| noisier | the same with a mean of 2.5 ms | 6.4 / 8.5 ms |

False alarms are 20 healthy minutes' count, times three, so 0 means only "none in 20 minutes". Times are the median until a majority
holds the verdict, over the faults that were caught within 5 s, out of five on the leader and five on a follower.

| Host | Detector | False verdicts an hour | Leader changes an hour | Freeze | 25 ms lost in 425 | 10 ms lost in 100 | 4 ms added to all it sends | 10 ms fsync |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| quiet | 15 ms | 0 (1) | 0 | 19 ms | 19 ms | missed | 9 missed | missed |
| | 30 ms | 0 | 0 | 34 ms | missed | missed | missed | missed |
| | first | 0 | 0 | 36 ms | 1.7 s | 3.8 s, 1 missed | missed | 0.72 s |
| | **present** | 0 | 0 | 36 ms | 2.1 s | 4.8 s, 7 missed | 0.83 s | 0.63 s |
| noisy | 15 ms | 24 | 18 | 19 ms | 19 ms | 9 missed | 9 missed | missed |
| | 30 ms | 0 | 0 | 34 ms | missed | missed | missed | missed |
| | first | 0 | 0 | 35 ms | 1.3 s | 2.9 s | 1.0 s | 0.72 s |
| | **present** | 0 | 0 | 39 ms | 3.8 s | missed | 0.86 s | 0.64 s |
| noisier | 15 ms | 849 | 468 | 18 ms | 18 ms | (2) | (2) | (2) |
| | 30 ms | 6 | 6 | 34 ms | 8 missed | missed | missed | missed |
| | first | 228 | 201 | 34 ms | 1.0 s | 1.6 s | 0.56 s | 0.71 s |
| | **present** | 0 | 0 | 41 ms | 4.3 s, 7 missed | missed | 0.88 s | 0.64 s |

1. Flattering: the model's longest pause is exactly 15 ms. Real ones are longer, and this timeout convicts for any that is.
2. Five to seven were convicted within 5 s, but it convicts somebody every 4 s anyway.

The third host was added because the first version raised no alarm on the second. So the simulator does **not** reproduce the real
failure below at a p99 of 4 ms. Its pauses are independent and its load is light, and neither is true of a real host.

**Afterwards** the present detector's margin went from 5 ms to 3 and its patience from 80 ms to 60, since the peers' tail now does the
guarding against noise. On the quiet host it then caught 10 ms lost in 100 all ten times (median 1.7 s), and 25 in 425 in 1.3 s, with no
false verdict on the quiet or the noisy host; the run on the noisier one was cut short. On the noisy host it still misses 10 in 100. Real `writes`,
`mixed` and stock-client `mixed`, once each, drew no verdict. But 3 ms also convicted for 100 ms spells of a 5 ms delay, which a test forbids, so the
margin is now **4 ms**. On the quiet host that catches 10 in 100 all ten times (median 2.4 s, worst 4.5 s), with no false verdict.

## On real machines

At 60,000 writes a second from 3,000 clients, unless it says otherwise. These are single runs, not a controlled comparison.

- With the first version, on a host with 5 to 11% steal, healthy runs had up to 4 leader changes and a dozen false verdicts within
  5 s of load, and probations doubled up to a minute. On a quiet machine the same commit had none, in `writes` or `mixed`.
- The present one, on the noisy host, had none in the healthy stretches of the next runs.
- With 3,000 stock gRPC clients, the first version and shedding at the first verdict collapsed the clients: 215,474 requests failed in
  `mixed` at 20,000 a second. Collections of 60 ms drew verdicts, and each verdict cost 3,000 reconnections. Hence `Lasting`.
- A lossy leader got innocent followers convicted as "behind". Hence `settleTime`, and no blame for lag while the leader is suspected.
- Replicas disagreed about probation until they gossiped their verdicts, as `Convicts`.

**The wrong guess** was that a fixed margin of 4 ms over the quorum would hold on any healthy machine.

## The choice, and its price

The present detector is the only one with no false alarm on any host, and the only one that catches a steady 4 ms on all three.
It catches a freeze 17 to 23 ms later than the 15 ms timeout does.

It is worse than the first at brief, frequent pauses, and **that leaves a gap in the promise of 5 s**. On two quiet seeds, a leader that lost
10 ms in 100 had a p99 of 10.9 ms in the fifth second, against 2.6 when healthy, and was convicted after 4.9 and 7.2 s. On the noisy host
it was not convicted in 30 s, but four runs there all stayed within twice their healthy p99. By reasoning, the cause is that a probe
counts as late only once it is older than the 5 ms margin, which leaves about a quarter of such a pause. This is not fixed.

## Small delays in spells

The lab's sweep showed that 5 ms of delay, on for 500 ms and off for 1 s, never filled the bucket for small delays, and left the p99 at 13 to 30 ms against 4.
Lowering the tolerated share would also convict a leader that is merely busy (reasoned about, not tried). Instead, since `ff24f15`, 350 ms without
one prompt reply is enough. In the simulator at that commit there was no false verdict on any of the three hosts, and the median for a steady 4 ms fell to 0.36, 0.48 and 0.58 s.
In 14 real runs of 40 s near or beyond saturation, one replica logged 4 verdicts with the rule and 1 without; all 4 cited delays over 30 ms, so were not this rule's.

## Delays too small for any margin

A millisecond added to the leader and a follower doubled the median, and stayed under the 2 ms margin. A smaller margin would convict replicas
in another zone for ever, and busy leaders often (reasoned about). So `health.floor` looks for a *change* in the *quickest* of 50 replies in a row:
load leaves some replies prompt, and distance does not change. It accuses at a rise of 0.5 ms beyond four times the quorum's (107b395). A small delay
that is there from boot is left alone, and is part of that cluster's healthy p99.

"Load leaves some replies prompt" was wrong between virtual machines. There a leader's own traffic took its quickest reply from about 1 ms to 1.5-2 ms, and four healthy
leaders were replaced in 18 s. The rise must now also exceed one and a quarter times the link's own base, which covers those four; that has not been run on separate machines since.

## A new leader's backlog

Between virtual machines, a new leader was often convicted within 0.7 s, and so was its successor: its answers to probes queued behind the backlog that it was
sending to four followers. For its first half second, only its silences now count (4cbb9d3). A successor that is frozen is still caught as quickly as before.

Packet loss has [its own gauge](retransmission.md), and overload [its own allowance](overload.md).

## When a change of leader does not help

With every replica capped at one core's time, and a load that takes the leader just past it, the leader changed nine times in half a minute. Each was accused only after
its one-second honeymoon, so `Patience` took every change for a success. A longer honeymoon would also slow the answer to a fault that really moves. What tells the two apart is the
*deposed* leader: a sick one stays accused, and a merely busy one is well at once. After such a rally the honeymoon is ten seconds, and the back-off builds up.

Backing off has its own danger: a real fault could find the cluster unwilling to act. So an accusation of a new kind, or four times worse than any that deposed
the earlier leaders, is acted on at once. In a unit test, trouble that follows the office now costs at most 8 changes in a minute, against 29. It is not zero, since only trying shows whether another replica has more room.
