# B2041, open: a sudden flood of starved replicas still costs leases

[B57](b57-starved-overload.md) was closed on the simulator's word. [A check](../check-of-the-fourth-version.md) ran its first case again on real processes.

**How it shows.** Five replicas have a tenth of a core each. 1,500 of Steadyhand's clients only keep leases of 8 s alive, and 1,500 others offer 15,000 puts of 1 KB a second, for 40 s.

| Run, on a busy machine | The holders' longest pause | Connections opened | `KeepAlive` ended, and the lease expired |
|---|--:|--:|--:|
| 1 | 766 ms | 25,904 | 496 |
| 2 | 60 ms | 20,106 | 50 |

**In the simulator** B57's test passes with little to spare. `KeepAlive` would give up none of its 1,500 leases, but 1,470 if the cores are 1.5 times slower, and 1,490 if they are twice as slow. That is one seed each.
Without the flood those cores carry the renewals.

**Test.** `scenario.TestASuddenFloodOfStarvedReplicasWithSlowerCoresCostsNoLease`.

## The cause

**The client gives up first.** In the test the cluster expires no lease, while 1,490 go a TTL without an answer. On real replicas `KeepAlive` began to end about 5 s into the flood, which is a TTL after the last answers and before expiry's lag could have passed.
So no rule for expiry can help.

**The flood is hardly needed.** With a hundredth of the writes, the same 1,500 new clients cost 47 leases at 0.07 core and 734 at 0.05 (one run each). In the simulator, cores four times slower cost 1,490 with no flood.
The load is the work that grows with connections: dials, notices, pings and hedges. A renewal goes ahead of other calls in the loop, but not in the poller or the flusher. Nor do the loop and the peers' readers go ahead of those two, or of the goroutines that accept.

| Where a renewal waits | Real replicas, 0.1 core | The test |
|---|---|---|
| In the socket | Up to 1,629 of one replica's 2,476 connections had unread input, and slow puts had waited there for 1.2 to 2.3 s. | Up to 5.7 s |
| For the process to run | 0.9 to 1.1 s in the first slow renewals | Up to 1 s for the loop, at the onset |
| For its answer to be written | 0.7 to 1.6 s, in turn with every acknowledgement and refusal | Up to 7.2 s |

The real figures are from one run, which lost no lease: its longest gap between answers was 7.9 s, where 2.7 s is usual. In the first 7 s, two replicas spent 22 to 25% of their time in the flusher, 19 to 22% in the poller, 10 to 13% on accepting,
10 to 14% on touching new heap (`heap.ground.prepare`), and 11% in the loop. At 0.05 core the peers also took their links for down, again and again, and single renewals waited 4 to 8 s inside a replica.

**Why so many dials.** That run opened 18,279 connections, 14,092 of them in the first 6 s.

- The writers are new processes, so 3,000 are their first two.
- Holders and writers each paid for over 5,000 more, which is nearly all of the four that a client saves. The rule against a further dial beside a slow one (`inVain`) is off while any verdict stands, or no connection is healthy.
  Equally starved replicas convict each other by turns, and nearly every notice after the first second named one.
- About 5,700 dials were given up after 2 s. The replica must still accept each, and then close it.
- At 0.05 core, the holders also closed over 300 connections in one second for their silence. A replica drops what a closed connection had sent, renewals included, and the dial that replaces it is free.

In those 6 s the holders sent 3,258 renewals, with 4,123 hedges and 11,736 pings. Three pings in four were the bypass's, which asks whether a link is clogged.

**The simulator differs in three ways.** Its clients are connected before the flood, and have no bypass. Each of them both writes and renews, where the real holders only renew.
And it charges a packet for every notice and every call, where a server replaces an unsent notice and reads a backlog at once. That is why its answers wait so much longer. Merging its notices alone still leaves 930.

## The first attempt

Nothing was kept. All of it is in [one patch](../data/b2041-renewals-first.patch), under these letters.

| Letter | Change |
|---|---|
| `p` | Answers to renewals are written before other output. |
| `r` | Renewals are read first. On real sockets, a connection whose last call was a renewal moves to a poller of its own. |
| `w` | All of such a connection's output is written first. |
| `t` | Other connections' reads, and accepts, have a ration in each period of the quota. The prototype is told when to begin, and what the quota is. |
| `a` | In the simulator, accepts wait behind output, and not among reads. |
| `y`, `u` | In the simulator, other output waits while input is late: for 3 s at most, or with `u` for any time. |
| `c` | The simulator merges unsent notices, as a server does. |
| `d` | `inVain` holds whatever the verdicts are. |
| `e` | A dial has 20 s, and a silent connection 30 s. |
| `s` | A call may go to a silent connection, if there is no better one. |

**In the simulator,** with one seed. Each cell has the leases of 1,500 that `KeepAlive` would give up, and the longest gap between answers.

| Changes | Cores 2 times slower | 3 times | 4 times |
|---|--:|--:|--:|
| None | 1,490, 20 s | | |
| `c` | 930, 14 s | 1,490, 20 s | |
| `pc` | 0, 7.4 s | 1,490, 20 s | |
| `pcy` | 10, 8.1 s | 1,420, 19 s | |
| `pcd` | 10, 9.2 s | 460, 17 s | 1,490, 20 s |
| `pcda` | 0, 5.8 s | 0, 7.6 s | 590, 21 s |
| `pcyuda` | 0, 5.1 s | 0, 6.5 s | 190, 13 s |
| `pcr` | 0, 3.9 s | 0, 4.2 s | 0, 5.9 s |

`pc` would pass the test, and only move the bug to slower cores. Holding notices back (`y`) made connections look silent, and drew 5,800 dials in one second.
Only `pcr` bounds the wait. It lets a renewal pass its own client's writes, which on real sockets takes a connection of its own.

**On real replicas,** with floods of 18 s, in turns, on a machine with a load average of about 170. Each cell has three runs.

| Cores | Holders | Changes | `KeepAlive` gave up, of 1,500 | Connections opened, in thousands |
|--:|---|---|--:|--:|
| 0.05 | only renew | None | 1,471, 748, 1,202 | 24 to 29 |
| 0.05 | only renew | `prw` | 1,300, 1,022, 368 | 24 to 25 |
| 0.05 | only renew | `t` | 1,067, 1,053, 1,048 | 25 to 26 |
| 0.05 | only renew | `des` | 677, 959, 1,027 | 13 to 14 |
| 0.05 | only renew | `prwt` | 8, 1, 37 | 24 |
| 0.05 | only renew | `prwtdes` | 0, 0, 0 | 12 to 13 |
| 0.1 | only renew | None | 0, 0, 0 | 15 to 16 |
| 0.1 | only renew | `prwtdes` | 11, 19, 6 | 11 to 13 |
| 0.1 | also put once a second | None | 0, 0, 77 | 17 to 22 |
| 0.1 | also put once a second | `prwtdes` | 752, 700, 847 | 14 to 16 |

**Why it was not kept.** It works only for connections that are known to carry nothing but renewals. A holder that also writes has its renewals in the rationed reader, and is far worse off than now.
The few losses at 0.1 core may be the same thing, since each holder's last call before the flood could be its put. That was not checked.
The ration also left up to 1,800 connections waiting to be accepted, which would bring back [B212](b212-paced-accepts.md).

**What we had guessed.** That fewer dials would mend it: `des` halves them, and saves few leases if any. And that order would be enough: `prw` does little without the ration.
Goroutines share one quota, so a reader of its own gets no more time unless the others rest.

## The second attempt: a ration that needs nothing of the client

It saves most leases at 0.05 core, but brings back [B212](b212-paced-accepts.md) at 0.1, where it saves next to none. So it was not kept either. It is [a patch](../data/b2041-ration.patch) with tests, and changes no client, message or simulated run.

- A connection is a holder's once it has carried a renewal, whatever else it sends. That ends the first attempt's harm to holders that write.
- While a replica with a CPU quota is overloaded, a holder's renewal that is 1 s late begins a ration, which lapses 1 s after the last such renewal.
- Holders are then read and written first. For each core of the quota, the other connections get 16,700 reads and as many writes a second, and 2,080 are accepted.

These floods lasted 18 s, with old and new side by side, on a machine with a load average of over 100. A probe asked for `/livez` on a new connection to a client port every 200 ms, and had 3 s.

| Cores | Holders | Program | `KeepAlive` gave up, of 1,500 | Probes missed, of 70 | Writes answered |
|--:|---|---|--:|--:|--:|
| 0.05 | only renew | Old | 1,241, 711, 988 | 38, 49, 38 | 18, 4, 21 |
| | | Ration | 281, 64, 146 | 60, 59, 61 | 3, 4, 5 |
| 0.05 | also put | Old | 1,356, 333, 488 | 56, 45, 49 | 0, 0, 4 |
| | | Ration | 1,397, 1, 1 | 67, 63, 66 | 0, 0, 0 |
| 0.1 | only renew | Old | 0, 0, 0 | 0, 1, 0 | 7,824, 2,900, 1,738 |
| | | Ration | 0, 0, 0 | 7, 3, 11 | 3,328, 2,095, 1,695 |
| 0.1 | also put | Old | 0, 1, 0 | 0, 0, 0 | 602, 383, 609 |
| | | Ration | 0, 0, 0 | 23, 37, 11 | 147, 445, 633 |

The run that lost 1,397 was not explained. An earlier form of the patch lost 486, 25 and 83 in the first case, and 67, 0 and 1 in the second.
The metrics port is not rationed, and the chart's probes go there. But an operator's `status`, and a holder that has to reconnect, would wait as these probes did.

**What each part gives.** These come from [a prototype](../data/b2041-ration-trials.patch), and [every run](../data/b2041-ration-runs.txt) is kept. Each row pools both kinds of holder at 0.05 core.
A letter in the second column is one of that file's. Unless a row says otherwise, a renewal is late after 300 ms, and the ration lasts 4 s.

| Change | Letters | `KeepAlive` gave up, of 1,500 |
|---|---|---|
| None | `0` | 504, 524, 814, 930, 1,012, 1,127, 1,197, 1,386 |
| The heap is not touched ahead | `h` | 154 to 1,399 in 12 runs, with a median of 740 |
| That, and holders are written first | `hrT3W1A0` | 95, 174, 517, 520 |
| That, and only other writes are rationed | `hrT3W250A0` | 152, 162, 233, 244 |
| No touching ahead, and only accepts are rationed | `hrwT3W60A8` | 124, 258, 469, 1,433 |
| No touching ahead, and accepts and writes are rationed | `hrT3W60A8` | 0, 1, 6, 29 |
| No touching ahead, and all three are rationed | `hT3W60A8` | 0, 0, 0, 1, 1, 1, 1, 3 |
| All three are rationed | `T3W60A8` | 5, 25, 30, 1,241 |
| The same, from a renewal that is 2 s late | `T3W60A8L2000` | 9, 82, 151, 257 |
| No touching ahead, no ration, and fewer dials | `hde` | 46, 110, 430, 783 |

The best row missed 35 and 57 probes at 0.1 core. Rationing only writes missed at most 10 there, but drew more dials, since connections without notices look silent. It also lost up to 7 leases with holders that only renew, where the old program lost none.

**What we had guessed.**

- That `heap.ground.prepare`, which took 15 to 17% of two replicas' time, was a cause by itself. Without it the losses are about the same. It seems to matter only beside a ration.
- That reads and writes could be rationed, and accepts left alone. A dial that has been given up waits among the rationed reads, and `poll.Closing` then stops accepts anyway. With those exempt, two runs lost 257 and 1,017.
- That the client must mark its connections. Marks may shorten the longest gap by about half a second, but changed no count that was already near zero.

A connection for renewals that is dialled only once they are late was not built. It would wait behind the 1,000 or more that are already waiting to be accepted.

## What would close it

A replica of 0.05 core cannot accept the 4,000 to 7,000 connections that its clients open in these 18 s and also serve renewals. It can only leave them in the kernel's queue, where a probe or a new holder waits behind them.
So the ration is harmless only once the dials are fewer. Even with `d` and `e` they are 13,000 to 15,000 in all, of which the writers need 3,000.

1. The Go client must stop dialling when every replica is slow to accept, and yet still dial within 40 ms when two are frozen. That belongs in `routing`, and has to be judged by all the simulator's scenarios.
2. The ration can then be applied, and should stop the heap from being touched ahead while it is in force.
3. The simulator needs the same ration, or its test will go on failing. Its clients all write on the connections that carry their renewals, so they may also need the first attempt's connection for renewals alone.

None of this helps etcd's clients, whose connections the ration does not tell apart.

## At the usual speed of core

`scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease` has three seeds, and the third began to fail when a field of the log's entries was renumbered: no lease was lost, but 20 went a whole TTL unanswered.
Of 80 seeds, 2 fail at 0.6.0, and 5 with the fixes since. That is too few to tell whether it has become worse. Renewals wait 3 to 5 s at the replicas, on every connection.
Free hedges for renewals, and sending them round a full link, each only moved the failure to another seed, and were not kept. The third seed is now expected to fail, with the same load and limits.
