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

## What was tried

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

## What would close it

These three are needed together.

1. A client that keeps leases alive holds a connection for renewals alone, and says so when it dials. That is one more connection for each holder, to each replica or relay that it renews through.
2. A replica reads and writes those connections first, and ends the privilege of one that sends anything else.
3. While most replicas are saturated and renewals are late, the other reads and accepts have a ration that follows from the quota. Probes must get past it.

Relays' links would need the same. None of it helps etcd's clients, which cannot say what a connection is for.
