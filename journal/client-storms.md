# What clients add when calls are late (B570, B571, B572)

**Problem.** After [a fault across zones](two-slow-in-zones.md#on-real-replicas) the clients' cores stayed full for 3.5 s. And [at 180,000 writes a second](busy-or-slow.md), replicas applied up to 13% more than was offered.

We counted what real clients did under the referee, on a host so busy that they had 2 to 4 cores. Those runs say what a late client does, and nothing of how soon it recovers.

| | Calls | Hedges from the budget | Other further copies | Pings and probes | Dials |
|---|--:|--:|--:|--:|--:|
| 3,000 clients, mixed, with two slow | 288,000 | 14,000 | 47,000 | 40,000 | 15,000 |
| 300 clients, writes, no fault; the worst second | 79,500 | 3,000 | 36,000 | 900 | 160 |

The other copies are free hedges, and calls that leave a slow replica. The count did not tell them apart. Moves of watches were not counted, and are unchanged.

## B570: the budget did not bound hedges

A hedge was free if its first replica was suspect or overtaken, and refunded if it was prompt. But *prompt* is measured by the median, which rises with the load, and overloaded replicas fall behind by turns.

A client now also keeps its *calm* median. Beyond 2.5 times that, no hedge is free, none that runs is refunded, and calls earn a fifth as many.
These are copies for each call in `TestAnUnevenOverloadIsNotAmplified`, for its three fleets in ascending order:

| | Copies |
|---|---|
| Before | 1.093, 1.098, 1.153 |
| Still free if overtaken | 1.058, 1.077, 1.083 |
| Never free | 1.011, 1.024, 1.039 |
| **And 16 late answers in a row count as overload** | 1.010, 1.019, 1.025 |

The last row came from real clients. They read answers in bursts, a burst moves the median only an eighth, and they went on hedging for four seconds.

**Cost.** A client whose calls become lastingly slower for another reason counts as overloaded for a while: about 40 s, if ten times slower. One lost race or a verdict still moves its calls.
A client that starts during an overload takes that for calm.

## B571: a stall made clients dial three times what they had lost

The fleet's model now has a processor that clients share, with a cost for each packet and ten for a dial. That ten is a guess. The model neither declines hedges nor gathers calls, so it is harsher than life.
A thousand clients at 20 calls a second, 2 ms away, meet a stall of 100 ms and then have two slow replicas. They need about 800 new connections.

| Rule | Dials at 46% of the processor | Recovery at 34%; 46%; 59%, ms |
|---|--:|---|
| Before | 2,412 | 600; 1,200; 2,200 |
| No hedge to a replica that owes an acknowledgement (not kept) | 2,461 | 800; 1,200; 2,200 |
| B570 alone | 2,374 | 600; 1,000; 1,800 |
| Back off after a call that was late on two replicas, alone | 2,446 | 600; 1,200; 2,000 |
| Stop dialling for a spare once any replica responds, alone | 2,143 | 600; 1,000; 2,000 |
| That, and no quick second dial beside two healthy connections | 1,677 | 600; 1,000; 1,800 |
| Those two, and the back-off | 1,430 | 400; 800; 1,600 |
| Those three, and B570 | 1,416 | 400; 800; 1,400 |
| All four, and no standby is replaced while backing off (not kept) | 1,346 | 400; 800; 1,400 |
| **All four, with a more careful back-off** | 1,516 | 400; 800; 1,400 |

We had expected hedges and pings to be the load. In this model dials were more than both, because a client that had once wanted a spare kept *three* healthy connections for 5 s.

The careful back-off waits for both copies' answers. Otherwise a frozen leader would start it, just when the next call to that replica needs its hedge. [The experiments](data/client-storm-experiments.patch) apply to `4fafd866`.

**Still open.** Each client spends a few hedges, a ping and a dial before it can know that the delay is its own, since two frozen replicas look the same. So a fleet that shares a nearly full processor still recovers slowly.

## B572: a replica that had been left caused a bypass

A renewal that was 200 ms late pinged every connection, and any that did not reply could open a [bypass](bugs/b49-lease-behind-read.md): two more dials, outside every budget.
Now only the best connections that owe answers count. `client.TestASlowReplicaCausesNoBypass` fails without the fix.

## On real replicas

Three runs each, in turn, on a 32-core machine that lost up to one core to its host. They had 100,000 keys. `two-slow` had only its third fault, for 7 s, and `writes` lasted 10 s.
The later version has many other changes, so no gain here belongs to these alone. No answer was wrong.

| | `861b0a1` | With these rules |
|---|---|---|
| `two-slow -rtt 2ms -link-mbit 2000`: recovery | 850, 1,750, 2,250 | 750, **1,150**, 700 |
| Its healthy p99 | 27, 35, 32 | 36, 47, 31 |
| Its whole p99 | 273, 736, 948 | **1,036**, 280, 304 |
| `writes -rate 180000 -clients 300`: p99 | 84,635 failed; 241, 40 | 56, 110, 70 |
| The clients' cores | 9.4, 10.3, 10.5 | 10.2, 10.4, 10.5 |

So the aim of 1,000 ms was missed once, and that of 25 ms always. The 1,036 is unexplained: the fault's first second had a p99 of 375, so there was another stall, in seconds that were not printed.
