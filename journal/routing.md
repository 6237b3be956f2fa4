# Each client routes by its own measurements

**Conclusion.** Calls go to the connection with the fewest unanswered, a late call is hedged, and the race between its two copies is the evidence
against a replica. Verdicts are hints that ride on other frames. The client, the relay and the simulator share these rules, in package `routing`
([how it works](../docs/internals/slowness.md#where-a-call-goes)). This replaces the design of [hedging](hedging.md).

**Problem.** A verdict went to 6,000 connections at once, and all clients moved together: on separate machines up to 48,000 of 60,000 commands a second
then landed on one replica. A client needed three lost races to move by itself, and hedged one call at a time, so a busy one could not move its backlog
before its calls were 25 ms old. The relay had rules of its own, and did not hedge.

## Two designs

Both have the same hedges and penalties. *Home and standby* (`-sticky` in c0ad4b1, removed in 628df76) sends everything to one replica until that is penalized.
*Spreading* sends each call to the shortest queue, and gives a busy client a connection to every replica. These figures are from a model of a fleet, without consensus
([data](data/routing-model.txt)): 600 quiet clients at 20 calls a second, or 8 busy ones at 2,500, with a healthy p99 of 5.3 ms.

| | Home and standby | Spreading |
|---|--:|--:|
| Quiet, worst p99 of any 100 ms: a frozen follower; a frozen leader; two frozen | 14.3; 18.4; 23.7 ms | 13.1; 18.4; 18.5 ms |
| Busy, a frozen follower: the most loaded replica's share | 63% | 26% |
| Busy, on a noisy host: p99; dials in 8 s | 15.0 ms; 96 | 13.8 ms; 0 |
| Busy, in overload: copies for each call; dials in 4 s | 1.14; 66 | 1.08; 0 |

For quiet clients they are nearly the same. Eight busy clients cannot be spread evenly over five replicas by chance: the 63% is one draw, in which five shared a home.
Spreading wins, at a price in packets. With real replicas and 8 clients at 60,000 calls a second, the clients used 2.1 cores with a home and 2.8 spread in one pair of runs.
In another pair they used 4.2 cores when each call chose afresh, and 3.6 when calls went in runs, as they now do. The machine was busy with other work, so
only runs within a pair compare, and roughly.

In that second pair, with followers frozen, starved and losing 10 to 30% of their packets, the runs had 0 and 100 ms of windows over 25 ms. With 3,000 clients the machine was
too busy to rank anything: the previous client and this one each had runs with seconds over 25 ms before any fault ([all runs](data/routing-runs.csv)).

## What failed

- **Deleting the rule for a client that is short of CPU.** We took it for a patch for one run. But in a burst to 120,000 calls a second, 3,000 clients in one process fell
  hundreds of milliseconds behind, in each of five runs. Go runs timers before it polls sockets, so the timers of late calls starved the readers. Our first remedy, a look at the socket for each
  late call, stopped the hedges and not the collapse: the timers took 42% of the CPU. Now unread input puts off all of a client's timers, for eight times as long as it has waited, and they take 2%.
  Two runs then failed no call, against 2,229 and 116; the previous client failed 0, 0 and 1,005.
- With ties broken by preference, four busy clients put 19% to 32% of their calls on each of four replicas. Equals now take turns while calls overlap.
- Sending a quiet client's second call to its second connection at once made twice as many clients meet a faulty replica. It now stays on the first for up to four.
- Ten hedges saved for each quiet client made 1.5 copies of each call in the first second of an overload. Four make 1.2.
- A replica that is 7 ms behind wins its races, since the hedge starts 8 ms late. So a late winner with a prompt hedge is charged too. That then charged
  healthy replicas twice for one change of leader, until calls that were late together counted once. A quiet fleet still misses twice its healthy p99 there, by about 0.2 ms, with three seeds of five; charging repeats more did not help.
  Such a fault is left to the verdict. With one of those seeds, 600 quiet clients were also spread 22% to 29%, and a freeze on a noisy host left 4 calls over 50 ms.
- We switched off each of 30 rules in turn. Four made no difference to any scenario, and were deleted: longer waits as the budget ran down, sampling only a call's newest copy,
  sampling the loser, and a charge for a late loser.
- If replicas come out of a 300 ms stall up to 60 ms apart, 12% of quiet clients' connections are avoided for a while. Up to the winner's own lateness is forgiven, but a call hedged near the end has none.
- A quiet client whose two replicas are both 100 ms behind, and still acknowledge hedges, waits for the verdict. That is a tenth of the clients, and one window with a p99 of 100 ms.

## The exact rules

[The manual](../docs/internals/slowness.md#where-a-call-goes) has the outline. These are the rules in full, at cluster version 4. `routing/scenarios_test.go` runs them in a model of a fleet.

**Connections.** A client holds two, in an order of preference that it draws at random, and one more for every 250 calls a second. A sidecar does the same, and any other relay holds all.
With TLS, the Go client and a sidecar also hold a *spare*, so that two slow replicas cause no rush of handshakes. The spare may be a slow replica, and is not replaced during a verdict.

With only one or two endpoints, which may be balancers, each gets *twins*: further endpoints with the same address, which are dialled only once every connection is silent.

**First copy.** Calls go to the healthy connection with the fewest unanswered, in short runs so that they share packets. A quiet client therefore
uses its first choice, and its second when several calls are outstanding there. A replica that stops answering soon stops getting calls, with no timer involved.

**Hedges.** A call is late after 2.5 times the client's median latency, and at least 8 ms. It is then sent to another replica too, under the same identity.
Each call that is sent earns a twentieth of a hedge, and a client can save a second's worth, or four.
A hedge that is answered promptly is refunded, and one is free if other evidence already points at the first replica.
One that is declined is refunded after the stall, by a quarter for each call that is answered in good time.
When the whole cluster stalls, every client hedges. So a replica *declines* a hedge if its own calls are taking half as long as that one has waited, unless the first replica has been silent
for as long (package `hedge`). The client may ask again when the call is twice as old.
A replica acknowledges or declines a hedge at once. If it does neither, the client pings the first replica. If that is silent too, it goes to a third after about 12 ms, and dials it if it must.
Such a connection is kept for 5 s, and replaces one that is found slow.
A client that has input waiting to be read is itself the one that is late, and puts its hedges off.

**When no replica is quicker.** If both copies of a call were late, or its answer was marked as congested, others are hedged only after twice as long as it took. That ends with the next prompt answer, or after four times as long.
A client is *overloaded* while its median latency, or that of 16 calls in a row, is over 8 ms and 2.5 times its recent least. Each call then earns a hundredth of a hedge, and none that runs is refunded. One is free only if its replica has ignored a ping for 100 ms, or for the hedge delay, while another has replied. A relay may use that rule outside an overload too.
The same goes for a call that has waited in [a window](../docs/capacity.md#more-load-than-the-cluster-can-answer), which goes to the connection with the fewest unanswered. A marked answer is no evidence against another replica.
Any other lasting rise comes to count as usual, by a factor of 2.7 every 30 s.

**Evidence.** Only two copies of the same call are ever compared. The loser's *penalty* grows by the time that it took beyond the winner, so a stall
that all replicas share, such as a change of leader, counts against none. A winner that was late while its hedge was prompt is charged a little too.
Penalties halve every two seconds.

The Go client also probes a connection that brings events and has no calls, every second or two. If that is late it probes them all at once, and penalizes each by what it took beyond twice the first.
One that loses by far becomes its last choice.

**Long ways.** If all of a connection's answers have taken twice the usual time for a second, it is probed for a second more. If even the quickest probe takes longer than a whole call used to, and another replica may be much nearer, this one is *far*.
It stays so until a probe shows otherwise. One is sent every 5 s while it is connected, and else it may be dialled for that after 30 s.

| A replica that | Gets | Watches | Its connection |
|---|---|---|---|
| has a penalty of about 2 ms above twice the usual one | hedges only | stay | is kept |
| has a penalty of about four hedge delays, or a verdict, or is far | hedges, if no other can take them | move | is replaced within 1.5 s |
| has known no leader for 0.5 s, has been silent for 2.5 s, or is not serving | nothing, while there is a better one | move | is replaced likewise |

**Verdicts** are hints. They cover idle clients, and faults too mild to cause a hedge. One against a disk is not passed on while its replica keeps up, since that answers from memory. It is once the disk's backlog has neared what the leader will send unacknowledged. A replica sends the news ahead of the next frame that it was going to send
anyway, and at the latest with its once-a-second notice.

**Coming back.** A penalty outlasts its cause by one to twelve seconds, and differently for each client. Every 5 to 30 s a client dials a healthy replica that it prefers
to one that it has. So the load spreads out again over about half a minute.
While any replica has a verdict, a client also keeps a connection that it has to another which is catching up, and uses it as soon as that serves.

**Dials are paid for.** A client saves up to four, beyond the connections that its load needs. It earns one with each prompt answer, or else every 30 s, and keeps the last two
for when a call or a watch is waiting. After one that took over a second, with no prompt answer since, it waits 5 s, unless there is a verdict or no healthy connection. So an overload of every replica draws no lasting storm of connections. A client that has no replica with a leader may always dial once in 5 s.

Neither the Go client nor a relay hedges a call while its large request or answer is moving. A request of 256 KB or more is then hedged only if it stops halfway, or its replica leaves a ping unanswered for 100 ms. The client also stops a second copy of a large answer, or one whose call has ended.
A connection that it replaces is still read for as long as it owes the answer to a write that may return keys, since the cluster may not have kept that.

A relay measures each link's rate and round trip, and its *patience* there is 100 ms and four round trips. A replica only offers it an answer that is over 64 KB and more than the link
is known to carry in that time. The relay takes one offer, at the cost of a round trip. It takes another if that replica is judged slow, or nothing arrives for its patience and as long again as the transfer has run.

An endpoint may be a load balancer, which may lead elsewhere next time. So while no replica can take a call, a connection to one that is not serving is closed and dialled
again, after 2 to 3 s at first and about 20 s in the end. A relay's second connection, for reads of many keys, may then lead to another member than its first.
It is closed when that member is not serving, has no leader or is slow, and the first carries those reads for 2 s. The same goes if it breaks or is silent for 2.5 s, unless it is known to lead to the first's member.
Reads wait for the second to be connected only once, for three times that patience.

### Which cluster

A new client or relay chooses no cluster while its endpoints lead to different ones, unless only one of those advertises them all. Calls then fail with an error that names two endpoints, and a relay does not serve. Once it has chosen, it [keeps to that cluster](../docs/backup.md).
If the first to answer does not advertise every endpoint, or withholds its members until a login, the others are asked too: up to five by a client. Silent ones are awaited for about 250 ms, or for 1 s if they are the more, or for 25 ms once the cluster has judged as many members slow. A client's calls over gRPC wait for that too, unless no endpoint serves.
A member without a leader does not count against a cluster that was restored from its own.
Nothing can show that an endpoint which stays silent would have disagreed, so a client can still begin with another cluster if no endpoint of its own answers in that time. Against that, give each cluster certificates with its own names.
