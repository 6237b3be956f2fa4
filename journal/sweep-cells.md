# Slow disks, CPUs and networks, from mild to frozen

These are the 126 cells of [`steadyhand lab sweep`](../docs/internals/testing.md#the-lab), for Steadyhand at `c43858b` and, before [its redesign](../docs/internals/slowness.md), at `9e4ca84`, each with its own client;
and for etcd 3.7.4 with etcd's client and default flags. Each cell is **one run** on a fresh cluster of five:
8 s of healthy load, then 12 s of the fault. An intermittent fault is on for 500 ms (1 s, if that is the CPU's period) and off for 1 s.
`both` is the leader and one follower.

    sudo steadyhand lab sweep
    sudo steadyhand lab sweep --server etcd --stock-client

The load is 5,000 writes of 1 KB a second from 300 clients, which both systems hold on this hardware. That is a twelfth
of Steadyhand's design load, and says nothing about the band at full load. All five replicas and the clients shared one
virtual machine with 8 cores and 32 GiB, with the data in memory and a 1 ms sync. The cells were dealt out to 16 such
machines, each as a scenario for `lab run`. The two commits ran each cell one after the other, taking turns to go first.
**etcd's figures come from an earlier pass, on other machines of the same kind.**

| | `c43858b` | `9e4ca84` | etcd |
|---|--:|--:|--:|
| Cells whose p99 was back within 2x healthy in 5 s | **122** | 121 | 22 |
| The same in 500 ms | 116 | 115 | 18 |
| Cells with a failed command | 0 | 0 | 34 |
| Healthy p99, median over the cells | 7.7 ms | 7.2 ms | 14.8 ms |
| Settled p99, median | 7.8 ms | 10.3 ms | 448 ms |
| Settled p99, worst | 96 ms | 79 ms | never |
| Stalled, over all cells | 53 s | 43 s | |
| Most leader changes in a cell | 2 | 2 | 1 |
| Violations, crashes or stuck replicas | 0 | 0 | 0 |
| CPU-seconds that the hosts took, over all cells | 1,074 | 1,271 | not recorded |

Each is held to twice its own healthy p99. No fault on a follower alone changed the leader, but in three such cells `c43858b` changed it in the first second, before the fault.

## The two designs are about level

A cell whose host becomes busy after its healthy seconds cannot get back to their p99. That fits two of the four misses, and all five of the old code's.
In the other two, over a core was stolen throughout: 5 ms of intermittent delay on both changed no leader, and a follower with half a core a second ended with two seconds of 100 ms.
These are the cells by the cores that were stolen in the last 7 s of the fault ([raw](data/sweep-paced.txt)).

| Cores stolen, of 8 | `c43858b`: cells | Missed the 5 s | Settled p99, median | `9e4ca84`: cells | Missed | Settled p99 |
|---|--:|--:|--:|--:|--:|--:|
| under 0.1 | 66 | 0 | 6.3 ms | 55 | 0 | 8.3 ms |
| 0.1 to 0.5 | 35 | 0 | 8.4 ms | 42 | 2 | 10.7 ms |
| 0.5 to 1.5 | 14 | 2 | 11.1 ms | 19 | 3 | 12.7 ms |
| more | 11 | 2 | 23.5 ms | 10 | 0 | 22.0 ms |

Do not read the lower settled p99 as a gain. Much of it is the old code's last second, in which its store takes a burst of page faults and its generator collects garbage.
At like steal the new design still uses 6% more CPU, and its p50 is 4% higher.

**The pass before this one was worse:** at `a096621`, on hosts that took twice as much, 17 cells missed against 8, and at like steal the settled p99 was 12 to 26% higher ([raw](data/sweep-record.txt)).
[The journal](sweep.md#every-store-grows-at-once) has the cause that was found since. These hosts were quieter, so this pass does not show that the difference in misses is gone on such busy ones.

A millisecond of delay is the hardest fault to find on a busy host, since the margin for it widens with the noise. `9e4ca84` changed its leader in all four such cells that include the leader, and `c43858b` in two. All eight recovered.

## Every pass

| Commit | Memory touched beforehand | CPU-seconds stolen | Cells that missed the 5 s | `9e4ca84` beside it | etcd's |
|---|---|--:|--:|--:|--:|
| `d7a8b01`, `fcff7c7`, `ff24f15` | no | | 45, 10, 33 | | 101 and 105, in two passes |
| `ff24f15` | yes | | 2 | | 104 |
| `0710328` | yes | | 0 | | |
| `a2e84b2`, the first of the new design | yes | 160 | 5 | 1, with 360 stolen | |
| `a096621` | yes | 2,491 | 17 | 8, with 2,365 | |
| `c43858b` | yes | 1,074 | 4 | 5, with 1,271 | |

On these machines the first touch of a page is slow, and the host takes free pages back. A new replica's heap grows for its first
20 s, so Steadyhand's p99 is about 4 ms on recently used memory and 8 ms on fresh, with no fault at all. So another process
touched about 12.5 GiB before each cell and released it gradually, for every system. On such a machine, expect the plain command to give a noisier picture.

The passes up to `0710328` found four gaps:

| Gap | Recovery then | What changed |
|---|--:|---|
| 0.5% steady loss on the leader stalled one follower at a time, so no majority accused it | 5,200 ms | replicas accuse on the kernel's count of lost packets, and resend sooner (`a2d38cd`) |
| 1 ms of steady delay on both was under the detector's 2 ms margin | 9,200 ms | a link is also compared with its own past (`107b395`, `0710328`) |
| With a hung fsync on both, a client whose home and standby were slow stayed on them | 4,300 ms | it no longer avoids replicas that it dialled during an election (`fcff7c7`) |
| 5 ms of delay in spells of 500 ms went unnoticed | 11 s or more | one unbroken spell is enough for a verdict (`ff24f15`) |

Peers also went from TCP's BBR to CUBIC, which was not measured alone.

## Every cell

Times are in ms, and [the lab's manual](../docs/internals/testing.md#figures) defines the columns. A recovery over 5 s is in bold. A p99 of `never` means that over 1% failed.
*Stolen* is the CPU-seconds that the host took during the run, of about 180.

| Fault | On | Mode | `c43858b`: healthy p99 | Recovery | Settled p99 | Stalled | Leader changes | Stolen | `9e4ca84`: healthy p99 | Recovery | Settled p99 | Stalled | Leader changes | Stolen | etcd: recovery | Settled p99 | Failed |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| fsync +3 ms | leader | steady | 15.2 | 0 | 16.2 | 300 | 0 | 12 | 5.7 | 0 | 8.8 | 0 | 0 | 0 | 0 | 22.9 | 0 |
| fsync +3 ms | leader | intermittent | 14.3 | 0 | 12.6 | 200 | 0 | 5 | 6.0 | 0 | 8.7 | 0 | 0 | 3 | 0 | 18.8 | 0 |
| fsync +3 ms | follower | steady | 10.1 | 0 | 8.7 | 0 | 0 | 2 | 7.9 | 0 | 13.5 | 0 | 0 | 2 | 0 | 21.5 | 0 |
| fsync +3 ms | follower | intermittent | 8.9 | 0 | 9.2 | 0 | 0 | 4 | 8.8 | 0 | 10.0 | 0 | 0 | 10 | 0 | 18.2 | 0 |
| fsync +3 ms | both | steady | 9.5 | 0 | 8.2 | 0 | 0 | 15 | 6.6 | 0 | 13.6 | 0 | 0 | 11 | **never** | 25.8 | 0 |
| fsync +3 ms | both | intermittent | 6.7 | 0 | 8.8 | 0 | 0 | 7 | 6.6 | 0 | 8.8 | 0 | 0 | 5 | 0 | 19.0 | 0 |
| fsync +10 ms | leader | steady | 4.6 | **never** | 11.0 | 0 | 1 | 12 | 11.1 | 0 | 10.6 | 0 | 1 | 13 | **never** | 45.6 | 0 |
| fsync +10 ms | leader | intermittent | 4.5 | 0 | 5.1 | 0 | 0 | 0 | 5.2 | 0 | 6.1 | 0 | 0 | 0 | 0 | 37.2 | 0 |
| fsync +10 ms | follower | steady | 30.0 | 0 | 37.7 | 5,300 | 0 | 41 | 10.0 | 0 | 17.0 | 100 | 0 | 1 | **never** | 53.7 | 0 |
| fsync +10 ms | follower | intermittent | 7.8 | 0 | 9.7 | 0 | 0 | 6 | 8.7 | 0 | 10.4 | 0 | 0 | 11 | 0 | 47.3 | 0 |
| fsync +10 ms | both | steady | 7.0 | 0 | 7.4 | 0 | 1 | 1 | 5.8 | 0 | 10.9 | 0 | 1 | 3 | **never** | 66.6 | 0 |
| fsync +10 ms | both | intermittent | 5.2 | 0 | 5.2 | 0 | 0 | 0 | 5.0 | 0 | 7.0 | 0 | 0 | 1 | **10,950** | 53.9 | 0 |
| fsync +30 ms | leader | steady | 13.2 | 0 | 16.9 | 300 | 1 | 27 | 7.3 | 0 | 11.8 | 0 | 1 | 3 | **never** | 146 | 0 |
| fsync +30 ms | leader | intermittent | 6.8 | 0 | 7.0 | 0 | 0 | 0 | 10.2 | 0 | 9.4 | 0 | 0 | 2 | **10,950** | 98.6 | 0 |
| fsync +30 ms | follower | steady | 6.2 | 0 | 5.9 | 0 | 0 | 0 | 4.7 | 0 | 5.7 | 0 | 0 | 0 | **never** | 191 | 0 |
| fsync +30 ms | follower | intermittent | 8.1 | 0 | 8.3 | 0 | 0 | 10 | 6.4 | 0 | 11.1 | 0 | 0 | 3 | **10,950** | 118 | 0 |
| fsync +30 ms | both | steady | 23.4 | 0 | 16.3 | 300 | 2 | 5 | 4.3 | 0 | 7.4 | 0 | 1 | 0 | **never** | 208 | 0 |
| fsync +30 ms | both | intermittent | 7.0 | 850 | 7.7 | 100 | 0 | 1 | 5.2 | 0 | 8.2 | 0 | 0 | 1 | **never** | 156 | 0 |
| fsync +300 ms | leader | steady | 8.5 | 0 | 8.1 | 0 | 1 | 1 | 6.6 | 0 | 11.9 | 0 | 1 | 1 | **never** | never | 2,580 |
| fsync +300 ms | leader | intermittent | 7.9 | 0 | 9.3 | 0 | 1 | 5 | 6.9 | 0 | 10.5 | 0 | 1 | 2 | **never** | 517 | 0 |
| fsync +300 ms | follower | steady | 6.8 | 0 | 5.8 | 0 | 0 | 4 | 11.3 | 0 | 12.6 | 0 | 0 | 22 | **never** | never | 4,151 |
| fsync +300 ms | follower | intermittent | 8.0 | 0 | 7.3 | 0 | 0 | 5 | 7.8 | 0 | 9.9 | 0 | 0 | 6 | **never** | 458 | 0 |
| fsync +300 ms | both | steady | 8.4 | 0 | 8.6 | 0 | 1 | 1 | 8.3 | 0 | 12.3 | 0 | 1 | 6 | **never** | never | 5,379 |
| fsync +300 ms | both | intermittent | 6.0 | 0 | 6.6 | 0 | 1 | 6 | 7.0 | 0 | 8.0 | 0 | 1 | 3 | **never** | 514 | 0 |
| fsync hung | leader | steady | 9.4 | 0 | 13.5 | 0 | 1 | 5 | 33.3 | 0 | 18.1 | 1,400 | 1 | 28 | **never** | never | 15,305 |
| fsync hung | leader | intermittent | 5.8 | 0 | 4.7 | 0 | 1 | 0 | 10.3 | 0 | 12.2 | 0 | 1 | 17 | **never** | 535 | 0 |
| fsync hung | follower | steady | 7.7 | 0 | 5.2 | 0 | 0 | 2 | 5.2 | 0 | 9.1 | 100 | 0 | 6 | **never** | never | 9,959 |
| fsync hung | follower | intermittent | 6.1 | 0 | 4.8 | 200 | 0 | 1 | 4.6 | **8,200** | 15.8 | 100 | 0 | 7 | **never** | 480 | 0 |
| fsync hung | both | steady | 8.8 | 0 | 8.0 | 0 | 1 | 7 | 5.2 | 0 | 6.8 | 0 | 1 | 0 | **never** | never | 24,796 |
| fsync hung | both | intermittent | 4.6 | 0 | 4.9 | 0 | 1 | 0 | 18.8 | 0 | 13.3 | 200 | 1 | 29 | **never** | 533 | 0 |
| CPU 50% per 100 ms | leader | steady | 4.8 | 100 | 4.7 | 100 | 1 | 0 | 4.5 | 150 | 6.4 | 100 | 1 | 0 | **never** | 76.8 | 0 |
| CPU 50% per 100 ms | leader | intermittent | 5.9 | 100 | 6.6 | 100 | 1 | 0 | 7.9 | 200 | 10.7 | 200 | 1 | 6 | **never** | 170 | 0 |
| CPU 50% per 100 ms | follower | steady | 13.4 | 0 | 9.3 | 100 | 1 | 5 | 8.0 | 0 | 10.6 | 0 | 0 | 0 | **never** | 77.4 | 0 |
| CPU 50% per 100 ms | follower | intermittent | 12.6 | 0 | 7.8 | 0 | 0 | 14 | 6.3 | 0 | 8.2 | 0 | 0 | 2 | **10,900** | 40.2 | 0 |
| CPU 50% per 100 ms | both | steady | 8.0 | 100 | 7.7 | 100 | 1 | 1 | 6.4 | 250 | 7.8 | 300 | 2 | 0 | **never** | 142 | 0 |
| CPU 50% per 100 ms | both | intermittent | 9.1 | 50 | 7.9 | 100 | 1 | 10 | 6.2 | 200 | 11.3 | 200 | 2 | 4 | **never** | 163 | 0 |
| CPU 20% per 100 ms | leader | steady | 5.9 | **9,800** | 17.9 | 200 | 1 | 19 | 7.8 | 100 | 11.0 | 100 | 1 | 16 | **never** | never | 35,310 |
| CPU 20% per 100 ms | leader | intermittent | 9.0 | 50 | 8.7 | 100 | 1 | 16 | 7.9 | 100 | 10.4 | 100 | 1 | 8 | **never** | 315 | 0 |
| CPU 20% per 100 ms | follower | steady | 7.7 | 0 | 8.5 | 0 | 0 | 4 | 7.0 | 0 | 7.8 | 0 | 0 | 3 | **never** | 606 | 0 |
| CPU 20% per 100 ms | follower | intermittent | 6.5 | 0 | 7.3 | 0 | 0 | 2 | 6.3 | 0 | 8.6 | 100 | 0 | 9 | **never** | 144 | 0 |
| CPU 20% per 100 ms | both | steady | 62.5 | 1,400 | 95.5 | 11,600 | 2 | 97 | 60.6 | 100 | 48.6 | 6,300 | 1 | 62 | **never** | never | 33,145 |
| CPU 20% per 100 ms | both | intermittent | 8.1 | 100 | 8.4 | 100 | 1 | 6 | 7.5 | 100 | 13.2 | 200 | 1 | 7 | **never** | 313 | 0 |
| CPU 5% per 100 ms | leader | steady | 9.5 | 50 | 6.5 | 100 | 1 | 9 | 10.3 | 50 | 9.4 | 100 | 1 | 13 | **never** | never | 15,461 |
| CPU 5% per 100 ms | leader | intermittent | 6.3 | 50 | 4.9 | 100 | 1 | 3 | 4.8 | **never** | 12.7 | 200 | 1 | 9 | **never** | 538 | 0 |
| CPU 5% per 100 ms | follower | steady | 10.2 | 0 | 15.9 | 100 | 0 | 30 | 9.2 | 0 | 12.3 | 100 | 0 | 14 | **never** | never | 9,993 |
| CPU 5% per 100 ms | follower | intermittent | 9.4 | 100 | 10.1 | 100 | 0 | 1 | 9.5 | 0 | 12.5 | 0 | 0 | 4 | **never** | 483 | 0 |
| CPU 5% per 100 ms | both | steady | 6.6 | 50 | 8.4 | 100 | 1 | 4 | 6.8 | 50 | 8.8 | 100 | 1 | 6 | **never** | never | 24,113 |
| CPU 5% per 100 ms | both | intermittent | 12.4 | 50 | 10.1 | 100 | 1 | 26 | 11.1 | 100 | 10.0 | 200 | 1 | 17 | **never** | 547 | 0 |
| CPU 1% per 100 ms | leader | steady | 13.8 | 50 | 13.4 | 100 | 1 | 12 | 12.8 | 100 | 16.8 | 300 | 1 | 7 | **never** | never | 14,846 |
| CPU 1% per 100 ms | leader | intermittent | 19.3 | 50 | 23.5 | 1,400 | 1 | 60 | 16.2 | 50 | 22.4 | 700 | 1 | 55 | **never** | 616 | 0 |
| CPU 1% per 100 ms | follower | steady | 8.0 | 0 | 7.3 | 0 | 0 | 1 | 7.0 | 0 | 8.2 | 0 | 0 | 0 | **never** | never | 7,843 |
| CPU 1% per 100 ms | follower | intermittent | 7.9 | 0 | 7.5 | 0 | 0 | 4 | 7.3 | 0 | 10.5 | 0 | 0 | 6 | **never** | 464 | 0 |
| CPU 1% per 100 ms | both | steady | 10.3 | 50 | 5.2 | 100 | 1 | 12 | 11.3 | 100 | 8.3 | 200 | 1 | 5 | **never** | never | 23,237 |
| CPU 1% per 100 ms | both | intermittent | 7.5 | 50 | 6.6 | 100 | 1 | 2 | 6.7 | 50 | 8.8 | 200 | 1 | 5 | **never** | 560 | 0 |
| CPU 50% per 1 s | leader | steady | 9.3 | 500 | 7.7 | 100 | 1 | 6 | 5.2 | 800 | 9.2 | 100 | 1 | 1 | **never** | 477 | 0 |
| CPU 50% per 1 s | leader | intermittent | 9.1 | 500 | 5.4 | 100 | 1 | 6 | 5.7 | 700 | 11.8 | 100 | 1 | 6 | **never** | 423 | 0 |
| CPU 50% per 1 s | follower | steady | 25.2 | **never** | 79.7 | 4,200 | 0 | 37 | 45.3 | 0 | 79.5 | 10,200 | 0 | 76 | **never** | 325 | 0 |
| CPU 50% per 1 s | follower | intermittent | 8.4 | 0 | 8.7 | 0 | 0 | 7 | 6.6 | 0 | 11.4 | 100 | 0 | 7 | 0 | 12.0 | 0 |
| CPU 50% per 1 s | both | steady | 6.7 | 600 | 5.6 | 100 | 1 | 1 | 7.3 | 1,200 | 8.2 | 200 | 2 | 6 | **never** | 584 | 0 |
| CPU 50% per 1 s | both | intermittent | 6.2 | 500 | 6.2 | 100 | 1 | 2 | 9.7 | 2,300 | 23.6 | 600 | 2 | 14 | **7,050** | 156 | 0 |
| CPU 20% per 1 s | leader | steady | 7.5 | 350 | 8.0 | 100 | 1 | 2 | 9.0 | 250 | 9.5 | 200 | 1 | 8 | **never** | never | 9,104 |
| CPU 20% per 1 s | leader | intermittent | 6.5 | 200 | 5.2 | 100 | 1 | 0 | 5.1 | 250 | 9.2 | 200 | 1 | 0 | **never** | 634 | 0 |
| CPU 20% per 1 s | follower | steady | 9.5 | 0 | 9.1 | 0 | 0 | 10 | 8.1 | 0 | 9.7 | 0 | 0 | 4 | **never** | never | 7,283 |
| CPU 20% per 1 s | follower | intermittent | 9.1 | 0 | 9.3 | 0 | 0 | 9 | 6.0 | 0 | 10.8 | 0 | 0 | 6 | **10,950** | 389 | 0 |
| CPU 20% per 1 s | both | steady | 13.2 | 250 | 14.8 | 500 | 1 | 20 | 7.9 | 350 | 12.9 | 400 | 2 | 5 | **never** | never | 9,553 |
| CPU 20% per 1 s | both | intermittent | 16.6 | 250 | 17.5 | 500 | 1 | 51 | 16.7 | 450 | 18.7 | 700 | 2 | 52 | **never** | 883 | 0 |
| CPU 5% per 1 s | leader | steady | 7.2 | 100 | 5.7 | 100 | 2 | 0 | 7.0 | 100 | 10.9 | 100 | 1 | 6 | **never** | never | 27,539 |
| CPU 5% per 1 s | leader | intermittent | 7.4 | 50 | 7.7 | 100 | 1 | 3 | 5.0 | 100 | 10.4 | 100 | 1 | 1 | **never** | 936 | 0 |
| CPU 5% per 1 s | follower | steady | 5.7 | 0 | 5.5 | 0 | 0 | 1 | 4.5 | 150 | 6.5 | 0 | 0 | 0 | **never** | never | 8,445 |
| CPU 5% per 1 s | follower | intermittent | 7.2 | 0 | 7.0 | 0 | 0 | 5 | 7.5 | 0 | 9.4 | 0 | 0 | 9 | **never** | 857 | 0 |
| CPU 5% per 1 s | both | steady | 8.2 | 100 | 5.0 | 100 | 1 | 1 | 4.9 | 150 | 6.7 | 200 | 1 | 2 | **never** | never | 29,211 |
| CPU 5% per 1 s | both | intermittent | 6.1 | 100 | 6.5 | 100 | 2 | 0 | 7.3 | 150 | 8.3 | 200 | 1 | 5 | **never** | 1,060 | 0 |
| CPU 1% per 1 s | leader | steady | 27.5 | 0 | 25.0 | 1,900 | 1 | 39 | 26.4 | 50 | 54.4 | 1,100 | 1 | 39 | **never** | never | 17,603 |
| CPU 1% per 1 s | leader | intermittent | 7.8 | 50 | 7.8 | 100 | 1 | 4 | 7.3 | 50 | 12.2 | 200 | 1 | 7 | **never** | 1,083 | 0 |
| CPU 1% per 1 s | follower | steady | 5.1 | 50 | 4.9 | 0 | 0 | 0 | 7.9 | 0 | 9.6 | 0 | 0 | 9 | **never** | never | 8,059 |
| CPU 1% per 1 s | follower | intermittent | 8.1 | 0 | 6.9 | 0 | 0 | 3 | 5.0 | 0 | 6.7 | 0 | 0 | 1 | **never** | 974 | 0 |
| CPU 1% per 1 s | both | steady | 10.0 | 50 | 8.5 | 100 | 1 | 4 | 8.1 | 100 | 10.2 | 200 | 1 | 10 | **never** | never | 24,914 |
| CPU 1% per 1 s | both | intermittent | 8.3 | 50 | 8.3 | 100 | 1 | 0 | 7.3 | 50 | 9.9 | 200 | 1 | 0 | **never** | 1,120 | 0 |
| loss 0.5% | leader | steady | 6.2 | 0 | 5.5 | 0 | 1 | 0 | 5.2 | 0 | 8.0 | 0 | 1 | 1 | 4,300 | 23.0 | 0 |
| loss 0.5% | leader | intermittent | 8.7 | 0 | 8.1 | 0 | 1 | 9 | 11.4 | 0 | 16.7 | 300 | 1 | 24 | **8,350** | 118 | 0 |
| loss 0.5% | follower | steady | 4.6 | 0 | 5.2 | 0 | 1 | 0 | 10.3 | 0 | 8.7 | 0 | 0 | 3 | 0 | 29.1 | 0 |
| loss 0.5% | follower | intermittent | 18.2 | 0 | 18.4 | 500 | 0 | 49 | 18.8 | 0 | 21.6 | 700 | 0 | 48 | 0 | 30.4 | 0 |
| loss 0.5% | both | steady | 9.0 | 0 | 7.9 | 0 | 2 | 1 | 13.7 | 0 | 10.8 | 0 | 2 | 2 | **10,000** | 174 | 0 |
| loss 0.5% | both | intermittent | 7.3 | 0 | 8.9 | 0 | 2 | 4 | 7.1 | 0 | 13.3 | 0 | 2 | 5 | 0 | 10.2 | 0 |
| loss 2% | leader | steady | 5.6 | 0 | 5.0 | 0 | 1 | 1 | 5.1 | 0 | 7.2 | 0 | 1 | 0 | **never** | 727 | 0 |
| loss 2% | leader | intermittent | 6.5 | 0 | 6.6 | 0 | 1 | 2 | 6.7 | 0 | 10.4 | 0 | 1 | 6 | **never** | 521 | 0 |
| loss 2% | follower | steady | 11.0 | 0 | 6.9 | 0 | 1 | 10 | 11.0 | 0 | 15.0 | 0 | 0 | 29 | **10,650** | 411 | 0 |
| loss 2% | follower | intermittent | 7.2 | 0 | 6.9 | 0 | 0 | 2 | 9.0 | 0 | 9.8 | 0 | 0 | 5 | **never** | 321 | 0 |
| loss 2% | both | steady | 11.5 | 1,150 | 10.8 | 1,100 | 2 | 1 | 17.7 | 0 | 20.4 | 700 | 1 | 22 | **never** | never | 1,987 |
| loss 2% | both | intermittent | 6.9 | 300 | 7.2 | 100 | 2 | 3 | 6.9 | 550 | 12.4 | 300 | 2 | 8 | **never** | 202 | 0 |
| loss 10% | leader | steady | 5.4 | 50 | 6.7 | 0 | 1 | 2 | 5.2 | 0 | 7.2 | 0 | 1 | 0 | **never** | never | 4,849 |
| loss 10% | leader | intermittent | 5.1 | 100 | 5.3 | 100 | 1 | 0 | 4.5 | 50 | 6.0 | 0 | 1 | 0 | **never** | 716 | 0 |
| loss 10% | follower | steady | 9.6 | 0 | 9.4 | 0 | 0 | 10 | 9.9 | 0 | 10.1 | 0 | 0 | 9 | **never** | never | 6,702 |
| loss 10% | follower | intermittent | 5.1 | 0 | 5.5 | 0 | 0 | 0 | 4.1 | 100 | 4.5 | 0 | 0 | 0 | **never** | 438 | 0 |
| loss 10% | both | steady | 5.6 | 150 | 6.5 | 200 | 1 | 1 | 4.7 | 100 | 6.0 | 100 | 1 | 0 | **never** | never | 10,021 |
| loss 10% | both | intermittent | 9.7 | 0 | 9.6 | 300 | 1 | 4 | 6.2 | **never** | 13.9 | 200 | 1 | 6 | **never** | 709 | 0 |
| loss 50% | leader | steady | 5.3 | 50 | 4.8 | 100 | 1 | 1 | 4.2 | **never** | 12.6 | 100 | 1 | 9 | **never** | never | 20,163 |
| loss 50% | leader | intermittent | 9.2 | 50 | 9.3 | 100 | 1 | 14 | 17.4 | 100 | 19.9 | 600 | 1 | 56 | **never** | never | 4,360 |
| loss 50% | follower | steady | 7.3 | 0 | 6.9 | 0 | 0 | 2 | 9.4 | 100 | 8.1 | 100 | 0 | 15 | **never** | never | 11,352 |
| loss 50% | follower | intermittent | 6.8 | 0 | 6.8 | 0 | 0 | 4 | 6.2 | 50 | 9.8 | 0 | 0 | 4 | **never** | 843 | 0 |
| loss 50% | both | steady | 4.7 | 1,150 | 4.7 | 1,200 | 2 | 0 | 4.8 | 100 | 5.3 | 100 | 1 | 3 | **never** | never | 35,877 |
| loss 50% | both | intermittent | 6.6 | 100 | 8.0 | 100 | 2 | 2 | 6.5 | 100 | 8.5 | 100 | 1 | 2 | **never** | 1,161 | 1,931 |
| delay 1 ms | leader | steady | 4.7 | 0 | 8.2 | 0 | 0 | 0 | 4.3 | 0 | 5.0 | 0 | 1 | 0 | 0 | 24.0 | 0 |
| delay 1 ms | leader | intermittent | 8.8 | 0 | 9.8 | 0 | 0 | 2 | 6.6 | 0 | 10.2 | 0 | 1 | 1 | 0 | 16.5 | 0 |
| delay 1 ms | follower | steady | 79.0 | 0 | 67.3 | 11,500 | 0 | 67 | 24.8 | 0 | 47.6 | 2,400 | 0 | 31 | 0 | 11.2 | 0 |
| delay 1 ms | follower | intermittent | 5.9 | 0 | 5.8 | 0 | 0 | 0 | 8.2 | 0 | 10.7 | 0 | 0 | 8 | 0 | 14.5 | 0 |
| delay 1 ms | both | steady | 5.6 | 0 | 6.8 | 100 | 1 | 1 | 9.5 | 0 | 11.0 | 0 | 1 | 11 | 1,800 | 21.3 | 0 |
| delay 1 ms | both | intermittent | 5.2 | 100 | 5.4 | 100 | 1 | 0 | 5.2 | 0 | 7.2 | 0 | 1 | 2 | 0 | 15.7 | 0 |
| delay 5 ms | leader | steady | 4.4 | 250 | 4.1 | 0 | 1 | 0 | 5.8 | 400 | 12.3 | 0 | 1 | 4 | 1,850 | 24.5 | 0 |
| delay 5 ms | leader | intermittent | 4.2 | 200 | 4.0 | 0 | 1 | 0 | 4.4 | 350 | 4.7 | 0 | 1 | 0 | 1,800 | 25.2 | 0 |
| delay 5 ms | follower | steady | 9.0 | 0 | 7.7 | 0 | 0 | 3 | 8.1 | 0 | 8.9 | 0 | 0 | 6 | 0 | 34.6 | 0 |
| delay 5 ms | follower | intermittent | 9.4 | 0 | 11.2 | 100 | 0 | 22 | 8.5 | 0 | 10.3 | 0 | 0 | 18 | 0 | 22.9 | 0 |
| delay 5 ms | both | steady | 12.9 | 550 | 13.4 | 600 | 1 | 11 | 47.0 | 0 | 34.8 | 6,500 | 1 | 54 | **never** | 32.8 | 0 |
| delay 5 ms | both | intermittent | 10.9 | **never** | 36.1 | 4,600 | 0 | 33 | 13.1 | 500 | 19.1 | 800 | 1 | 37 | **never** | 68.9 | 0 |
| delay 20 ms | leader | steady | 7.7 | 50 | 7.4 | 100 | 1 | 2 | 9.1 | 300 | 13.8 | 400 | 1 | 9 | **never** | 108 | 0 |
| delay 20 ms | leader | intermittent | 7.6 | 200 | 9.2 | 200 | 1 | 10 | 8.7 | 400 | 13.3 | 400 | 1 | 19 | **never** | 52.3 | 0 |
| delay 20 ms | follower | steady | 7.3 | 0 | 6.1 | 0 | 0 | 1 | 6.3 | 50 | 9.0 | 0 | 0 | 3 | **never** | 53.5 | 0 |
| delay 20 ms | follower | intermittent | 7.2 | 0 | 6.2 | 0 | 0 | 3 | 6.8 | 150 | 8.2 | 0 | 0 | 2 | **never** | 49.3 | 0 |
| delay 20 ms | both | steady | 4.3 | 100 | 5.0 | 0 | 1 | 0 | 4.6 | 950 | 8.6 | 300 | 1 | 1 | **never** | 190 | 0 |
| delay 20 ms | both | intermittent | 6.5 | 150 | 8.6 | 200 | 1 | 1 | 11.0 | 350 | 20.6 | 600 | 1 | 35 | **never** | 142 | 0 |
| delay 100 ms | leader | steady | 19.9 | 150 | 16.9 | 600 | 1 | 30 | 22.5 | 150 | 23.7 | 1,400 | 1 | 26 | **never** | never | 7,422 |
| delay 100 ms | leader | intermittent | 5.8 | 50 | 7.1 | 100 | 1 | 5 | 6.1 | 50 | 7.8 | 100 | 1 | 7 | **never** | 380 | 0 |
| delay 100 ms | follower | steady | 7.2 | 0 | 11.1 | 200 | 0 | 7 | 7.3 | 0 | 9.1 | 0 | 0 | 3 | **never** | 209 | 0 |
| delay 100 ms | follower | intermittent | 4.6 | 50 | 4.8 | 0 | 0 | 0 | 4.7 | 0 | 6.1 | 0 | 0 | 1 | **never** | 399 | 0 |
| delay 100 ms | both | steady | 8.7 | 100 | 12.0 | 200 | 1 | 13 | 5.8 | **never** | 16.8 | 200 | 1 | 7 | **never** | never | 6,364 |
| delay 100 ms | both | intermittent | 9.7 | 100 | 11.7 | 400 | 1 | 2 | 5.0 | 100 | 10.0 | 100 | 1 | 0 | **never** | 549 | 0 |
