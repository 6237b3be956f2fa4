# One admission controller

**Each door steers a window of writes by their round trip, and refuses calls only while its own queue keeps growing. The client fails no call early until one is about to fail anyway.
Expiry lags by as long as renewals queue, up to 5 s.** In six simulated stalls, bursts and noisy settings no command fails, where the old rules failed some in four. **Real replicas under CPU quotas still miss the aims for overload.**
[capacity.md](../docs/capacity.md#more-load-than-the-cluster-can-answer) has the rules. Figures are from the [scenarios](../docs/internals/testing.md#simulated-scenarios), one seed each unless it says otherwise ([the runs](data/admission-scenarios.txt)).

## The problem

The door had CoDel with five exceptions, each from one bad run, and two of them needed the detector to recognise a surge. It began to refuse after 300 ms of late answers, and the client gave a refused call up after a quarter of its timeout.
So a stall of two seconds failed commands that had five to wait. And its window never fell below 1 MiB, and grew with the very delay that it caused.

## The window

Changes of leader were switched off for this table, so that it shows admission alone. The steered window then allowed 10 ms of queueing. Each cell is commands failed, and p99 unless it says otherwise.

| Scenario | Old rules and client | Fixed, 1 MiB (`2cc819a`) | Fixed, 8 MiB | **Steered** |
|---|---|---|---|---|
| Links of 60 MB/s, a burst: the median | 540; 618 ms | 0; 221 ms | 0; 1,542 ms | **0; 79 ms** |
| Three disks take 300 ms | 0; 624 ms | 198,490 | 0; 1.2 s | **0; 592 ms** |
| Threads are stopped 40% of the time | 0; 156 ms | 0; 134 ms | 0; 106 ms | **0; 110 ms** |
| Three replicas freeze for 2 s | 7,570 | 0; 2.1 s | 0; 2.0 s | **0; 2.0 s** |
| Three freeze for 1 s, on noisy machines | 1,230 | 0; 1.3 s | 0; 1.6 s | **0; 1.3 s** |
| Twice saturation for 2 s, with CPU quotas | 28,140 | 0; 2.4 s | 0; 1.7 s | **0; 2.6 s** |

A small fixed window starves slow disks, and a large one fills narrow links. The steered one costs something in the last row, where the delay is a quota's pauses and larger batches would have been cheaper.
So it now allows **25 ms**. That took the last row from 2.0 to 1.8 s on later code, and goodput in creeping load with quotas from about 150,000 to 165,000. The first row's median became 91 ms.

Each of its rules came from a failure, and has a test in `admission` or `sim/scenario`.

- **Room for slow disks.** The first version (`43ce486`) only allowed slow syncs more delay. At 600 ms a round trip the window took seconds to open, and 120,420 commands failed.
- **The base is the usual round trip with little in flight, and not the least.** With the least, the starved machines had a p99 of 419 ms.
- **All doors drain together to measure it again,** once a second by the logged clock, and only if the window is holding writes back. A door that is kept full cannot see its base, which is why [we once dismissed measuring it](starved-machines.md).
- **Small windows gain more.** Otherwise the door whose base is a little higher takes the leader, and the others refuse calls during a backlog that is draining. Shares still differed by 1.6 times in the unit tests' model.
  A wrong guess was to allow more delay to the door with the longest queue: the windows swung by a factor of ten.

## Refusals, and the client

A door cannot tell a burst from the start of a lasting overload, so it waits a second. A client cannot either. Giving calls up early gets the cluster back sooner, and fails calls that would have been answered.
So it does that only once one call has used three quarters of its time. With seven eighths, creeping load with quotas took 2.1 s to return to normal, against a limit of 2; with three quarters, three seeds met it.
**A backlog just short of that fails nothing, and can take several seconds to drain.** Serving the newest calls first would avoid the wait, but would starve the oldest in a mild overload. That was only reasoned about.

Longer patience made the old throttle harmful. It was for one link and ended after 1.5 s, so a client threw its whole backlog at another replica, and then at the first again: one door was sent 291,000 calls in a second.
It now covers every link, widens by one command at a time, and stays until the backlog has gone.

The throttle once queued only calls with no copy out. One left on a replica that fell behind was never given a turn, so it ran out of time while younger calls took the room, and its client began to shed.
That failed 440 commands in `stall-on-vms`, seed 1. With such calls in the queue, seeds 1 to 12 fail none. Going back to 10 ms of queueing also passed four seeds, but would have left the cause in place.
The leader still changes two or three times for its full link while that backlog drains.

Creeping to twice saturation, goodput at the top is over 90% of the peak, no lease is lost and no leader changes, with quotas and without, **in the simulator**. The last of those is the detector's doing, which was replaced at the same time.

## Real replicas

The lab's `creep-quota` found what the scenarios had not, since its calls have one second and theirs five. The door's queue stopped growing as calls timed out, so nothing was refused, and goodput fell to **3.5%** of the peak.
Calls that time out now count as growth, and a pause no longer ends an overload. Two shorter runs then kept **63% and 68%**, and were normal after 2.8 and 2.5 s ([the runs](data/admission-lab.txt)). No run lost a lease.
**That misses both 90% and 2 s.** The machine was busy, and each of the two runs had five changes of leader, nearly all for a "slow disk" that was probably the quota's pauses. We did not run it with changes switched off, so we cannot say how much they cost.

## Renewals

A renewal that waited 3.4 s at a door lost its lease (`TestExpiryWaitsForRenewalsThatQueue`). The other two options here were only reasoned about.

| Option | Against it |
|---|---|
| Withhold ticks | The time is lost, so a client that keeps renewals queued puts expiry off for ever |
| Withhold ticks, and catch up later | A lease renewed while the clock lags is then too short |
| **The clock goes on, and each tick spares leases that ran out within the renewals' wait** | One more field in the log |

The wait is that of a majority of doors, so a slow minority delays no expiry. It does not help a renewal that is late before it reaches a door, nor a fleet that uses only a minority of them.

## Not cured

When every link is equally narrow, each leader in turn is replaced for its full link: 13 changes and 280 failed commands in the first row's scenario, with changes switched on.

## The exact rules

[The manual](../docs/capacity.md#more-load-than-the-cluster-can-answer) has what a user sees of an overload. These are the rules behind it, at cluster version 4.

Each replica's *frontend*, the part that takes clients' calls, decides from its own calls which to admit (package `admission`). It uses these means, from the mildest to the harshest.

1. **A window.** A frontend keeps only so many writes on their way through the log that they queue there for about 25 ms longer than they would alone.
   It starts at 512 KiB with each leader and never falls below 128 KiB, so narrow links queue for longer: about 90 ms at 60 MB/s. With slow disks there is also room for what waits only to be synced, but disks that are merely
   full get a quarter of a second's worth. The rest wait at the frontend, where parties and their clients take turns. A write that has waited until it could not be answered in time is refused, and never logged.
2. **Renewals** go first, in a window of their own. They have room of their own too, which no other load can take: a replica refuses one only when it
   already holds about 48,000 unanswered from the same connection, or 58,000 from the same party (in proportion below a budget of 5 GiB).
   If they queue all the same, at a majority of the frontends, [expiry waits for them](../docs/guarantees.md#6-leases), for 5 s at most.
3. **Marks.** An answer is marked as congested if its call queued for over 50 ms or so, in the socket, in the replica or for the link. While this replica or the leader uses nine tenths of its cores or quota, 25 ms is enough.
   Steadyhand's client has a window for reads and one for writes. Each halves in a round trip of marked answers, down to two calls, and lapses 1.5 s after the last mark.
   The other calls wait in the client, where they cost the cluster nothing. So do those that a replica has refused, or that no replica is reading. Renewals do not wait.
4. **Fresh calls first.** Waiting calls go in order, which fails the fewest. Once they have waited for half a second, and either the overload has ended or some are running out of time, the client sets them aside.
   New calls then go first. The backlog goes evenly, to end within 3 s, and slower while answers are late. So part of a large one fails, where order would have kept every call late.
   No call fails before its deadline. It then ends with `rpctypes.ErrTooManyRequests`, and was not applied unless that comes inside an `UnknownOutcomeError`.
5. **Refusals.** A stall or a short burst is waited out, for as long as the frontend's memory lasts. But when its queue, or that of answers for its link, has grown for a second by more than a quarter of what
   was answered meanwhile (calls that time out count as growth), the frontend keeps only a quarter of a second's work. It refuses clients that hold more than an equal share of that, and reads while the link has more, with etcd's
   "too many requests" and a time to stay away. A read whose answer would still be waiting for the link at its deadline is always refused at once.
6. **etcd's own clients** know nothing of marks, and get the refusal itself, except that their writes of 64 KiB or more wait for room for a quarter of their timeout. Any KV or lease call over gRPC
   that finds the frontend's memory full before the queue has grown for a second waits for three quarters (for 15 s, if it has no deadline).
   A party may have about a twentieth of the budget in such calls at once; further ones fail ([B170](bugs/b170-bursts-refused.md)).
7. **When most replicas have used up their processors**, a frontend is *swamped* if 32 clients or more have calls there, and renewals at any frontend that is not slow wait for 0.8 s more than distance and disks explain although its own window for them has room.
   A replica with a smaller quota or much slower cores than a quorum's does not count. The frontend must itself be saturated, and have more clients waiting than it has answered calls in about the last half second.
   It then holds only 16 KiB of other calls, and refuses the rest with 3 s to stay away. A *light* client, which has lately asked for at most a quarter as many bytes as the average one, counting the calls that Steadyhand's clients say they hold back,
   is still served, as `/health` usually is, up to 64 KiB a second for all such. Beside a crowd of other clients that each ask for little, none counts as light. The state ends 3 s after renewals were last 0.3 s late or calls last refused.
   It does not send etcd's clients away, unless it is cut off, or has a fault or a smaller quota that the others lack.
   Swamped or not, a replica that is slow to read its gRPC connections takes less from each at a time, unless its quota or link is smaller than the others'.
   Renewals may still wait unread, so expiry [lags by 5 s](../docs/guarantees.md#6-leases) for as long as most processors are used up, and by up to 30 s while replicas find that input waits longer.
   Steadyhand's client keeps that wait short: it sends only renewals to a replica that has ignored a ping or a hedge for about 10 ms, and little else to one that reads 200 ms late.
   etcd's clients cannot hold back. If they send so much that a renewal has no answer for a whole TTL, `KeepAlive` gives up, as it does with etcd. A [relay](../docs/scale.md) keeps such a flood from the replicas.

The lab has a scenario for each case: `surge`, `overload`, `greedy`, `quorum-loss`, `laggard`, `two-rebuild` and `worst-case`.
