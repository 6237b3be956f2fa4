# The baseline

Later versions are measured against commit **492c113**.

All figures are the referee's, in milliseconds, on an otherwise idle virtual machine with 32 cores: five replicas with 4 cores
each, 3,000 clients, 2 GB, and a 1 ms fsync. The load is 60,000 commands a second unless it says otherwise. *Clean* means no wrong
answer, crash, failed command, lost lease, stuck lock or watcher left behind. Every run made of this commit on that machine is here.

## Without faults, one run each

| Workload | p50 | p99 | p99.9 | Stalled | Watch p99 | Peak MiB | Cores: leader, follower, clients | |
|---|--:|--:|--:|--:|--:|--:|---|---|
| `mixed -rate 20000` | 2.8 | 4.6 | 7.5 | 0 | 20 | 3,550 | 2.0, 1.1, 2.7 | clean |
| `mixed -rate 20000 -stock-client` | 3.3 | 16.1 | 29.6 | 2,100 | 33 | 3,645 | 2.5, 1.8, 5.0 | clean |
| `mixed` | 3.1 | 6.0 | 9.7 | 0 | 20 | 3,547 | 2.4, 1.6, 5.6 | clean |
| `writes` | 4.0 | 7.5 | 11.1 | 0 | | 3,615 | 2.2, 1.5, 5.0 | clean |

None changed its leader. For comparison, the design's measurement of etcd 3.7.4 is a p99 of 17.8 at 5,000 writes a second.

## With faults

Three runs each, all clean. Each cell has all three, in order.

| Workload | Healthy p99 | Recovery from each fault | Stalled, whole run | Leader changes |
|---|---|---|---|---|
| `slow-leader` | **12.64**, 8.53, 6.85 | fsync 0, 0, 0; CPU 100, 100, 100; loss 100, 100, 150 | 200, 300, 200 | 3, 3, 3 |
| `slow-follower` | 8.05, 7.85, 7.82 | fsync 0, 0, 0; CPU 0, 0, 0; loss 50, 100, 50 | 100, 0, 100 | 0, 0, 0 |
| `two-slow` | 5.64, 6.32, 6.25 | two disks 200, 200, 200; CPU and loss 200, 300, 100; loss and CPU **1,100**, 150, 150 | 600, 500, 400 | 3, 3, 3 |

In the run with 12.64 the machine's processors waited 60 s for their host, against 1 to 10 s in the others.

One run each:

| Workload | Result |
|---|---|
| `rebuild -rate 15000` | clean; whole again in 7,303; recoveries 0, 200, 200 |
| `slow-majority -rate 15000` | clean; p99 590 while three disks take 300, and healthy a second later |
| `slow-leader -stock-client -rate 15000` | no wrong answer, but 8,003 failed; recoveries fsync 2,550, CPU **5,450**, loss 2,450 |

## The fault runs again, at 8b8417a

This commit has a more sensitive detector. Partway through, the host became overloaded: the machine's processors waited 2 to 5 s for it in each of
the first two rounds' runs, and 381 to 1,020 s in each run after. Nothing was run again.

| Workload | Round | Healthy p99 | Slowest recovery | Stalled | Leader changes | |
|---|---|--:|--:|--:|--:|---|
| `slow-leader` | 1, 2 | 8.47, 6.90 | 150, 150 | 300, 500 | 3, 3 | clean |
| `slow-follower` | 1, 2 | 8.18, 7.63 | 0, 50 | 100, 0 | 0, 0 | clean |
| `two-slow` | 1, 2 | 5.63, 6.12 | 350, 250 | 800, 400 | 4, 3 | clean |
| `slow-leader` | 3, overloaded host | **96** | 0 | 12,500 | 3 | clean |
| `slow-follower` | 3, overloaded host | **208** | **9,450** | 36,200 | 0 | clean |
| `two-slow` | 3, overloaded host | **never** | **never** | 84,300 | 3 | **1,382,681 failed, 3,591 leases lost**; none wrong |
| `mixed -stock-client` | overloaded host | 1,858 | | 40,000 | 4 | 280 failed; none wrong |

That `two-slow` run was failing before its first fault. The host is the likely cause, but we did not show that it is the only one.

## At 1bff5e7

After [loss counting](retransmission.md), the [client's changes](client-backlog.md) and most of etcd's remaining API. Three rounds on a quiet machine, at 60,000 a second on 2 GB.
**Every run was clean**, and none is left out. Times are in ms; recovery and stalled are for the disk, CPU and loss faults in turn.

| Workload | Healthy p99 | Recovery | Stalled in each fault | In all | Leader changes | Watch p99 |
|---|--:|---|---|--:|--:|--:|
| `slow-leader` | 9.45 | 0, 100, 100 | 0, 100, 100 | 300 | 3 | |
| | 7.28 | 0, 100, 50 | 0, 100, 100 | 300 | 3 | |
| | 7.27 | 0, 100, 50 | 0, 100, 100 | 300 | 3 | |
| `slow-follower` | 7.86 | 0, 0, 50 | 0, 0, 0 | 0 | 0 | |
| | 7.64 | 0, 0, 100 | 0, 0, 100 | 100 | 0 | |
| | 7.52 | 0, 50, 50 | 0, 0, 0 | **1,000** | 0 | |
| `two-slow` | 6.54 | 200, 200, 150 | 100, 200, 200 | 500 | 3 | 105 |
| | 7.30 | 200, 200, 100 | 300, 200, 100 | 700 | 3 | 104 |
| | 5.68 | 200, 150, 100 | 100, 200, 100 | 400 | 3 | 69 |
| `slow-leader -stock-client -rate 15000` | 5.17 | 0, 1,300, 1,350 | 100, 1,500, 1,400 | 3,100 | 3 | |
| | 5.28 | 0, **4,000**, 1,400 | 0, 4,100, 1,400 | 5,500 | 3 | |
| | 5.55 | 0, 2,100, 1,350 | 100, 2,200, 1,400 | 3,700 | 3 | |

The third `slow-follower` stalled in its last two seconds, just after the loss ended and while that replica caught up; we do not know why. In the second `two-slow`, one bad second
left the disk fault's settled p99 at 15.9, over twice its healthy 7.3, although the referee gave a recovery of 200.

Other shapes of fault and load, once each at about `ec78e10` on 400,000 keys, all clean. Recovery in ms:

| On the leader | | With another | |
|---|--:|---|--:|
| paused; killed | 50; 100 | 30% loss, and a follower paused | 100 |
| 100 Mbit/s; 1 Gbit/s | 100; 100 | 20 ms fsync, and a follower at 30% of a core | 100 |
| 50% of a core; one core | 100; 150 | 5% of a core, and a follower losing 10% | 300 |
| 5% of a core for 300 ms in each second | 100 | a follower alone, at 50 Mbit/s | 50 |
| paused for 200 ms in every 2 s | 50 | | |

At `6fecf63`, on a host that was short of CPU, values of up to 512 KB, only reads, and 1,000 commands a second were clean too. With 100 clients, 398 commands failed for the referee's
limit of 64 in flight. With 60,000 watch events a second, p99 went to 200-700 ms for several seconds and the double fault never recovered. On an idle machine at `7ea4d49`
both had a healthy p99 of 5 to 6 ms and left a slow leader in 50 ms. But with two replicas slow for 5 s **both settled at 17 ms, three times their healthy p99**, and the 100 clients still failed 68
commands. The three remaining replicas then carry every watch and are the whole quorum; we have not profiled it.

### Once each, at 7ea4d49

| Workload | Healthy p99 | Result |
|---|--:|---|
| `writes` | 7.66 | clean; p50 4.25, stalled 0, no leader change, peak 3,619 MiB |
| `mixed` | 6.29 | clean; watch p99 25, stalled 0, no leader change |
| `laggard` | 7.83 | clean; whole-run p99 7.81, whole again in 4 ms, no leader change, peak 3,871 MiB |
| `rebuild` | 7.49 | clean; the wipe settled at 7.7; recoveries 0, 100, 100 |
| `rebuild -disk` | **never** | **216,366 failed, none wrong**, in the seconds up to the wipe; that settled at 150, and the later faults at 13 and 16. Five replicas shared one disk; we suspect the loading of the keys had saturated it |
| `slow-majority` (at `6fecf63`) | 7.05 | clean; p99 was 76 in the first second after the disks healed, then 6 |
| three paused for 10 s, everyday traffic | 6.35 | p99 16 in the second second after their return, then 9; no lease lost |
| ten faults of 2.5 s, half a second apart | 7.60 | clean; the slowest recovery 300 |

And from the lab on the same machine, without a violation. Its generator was itself stalling in some of these ([healthy-tail.md](healthy-tail.md)).

| Scenario | Commit | Healthy p99 | Result |
|---|---|--:|---|
| `two-rebuild` | `66c244c` | 6.8 | settled at 11.4; none failed |
| `worst-case` | `66c244c` | 7.4 | recovery 150, settled at 8.9; 1.003 received for each offered |
| `surge`, raised to 114,000 a second of 8 KB | `7ea4d49` | 10 | 29,619 answered a second, against 34,000 in the best; no leader change or lost lease; back 600 after. Its later steps, from 18,000 a second, then got only 16,000 to 23,000 |
| `surge` with 1 KB values, 225,000 a second | `66c244c` | 9.5 | 47,506 answered a second, against 69,000 later; **back only after 4,300**. The generator could not send it |
| `quorum-loss` | `66c244c`, `6fecf63` | 6.6, 7.0 | back within three or four seconds, then **7,700 and 8,800** for one later stall, which we take for the generator's collection |
| `rolling-restart` | `66c244c`, `6fecf63` | 1,116; 7.3 | **369 failed**, in a run that was bad before any restart; then none, and each served again in 4.5 to 8.8 s |
| `replace-member` | `66c244c`, `7ea4d49` | 5.6, 5.7 | none failed; follower and leader settled at **21 and 271**, then **146** and 9.6 |
| `slow-leader --secure` at full load | `7ea4d49` | 7.3 | recoveries 200, 50, 2,100; none failed |

## Against the baseline and etcd, at ec6337b

Three rounds, each of the baseline, etcd 3.7.4 and then `ec6337b`. Every Steadyhand run was clean and kept its leader, and none is left out.

| Workload | | p50 | p99 | Worst kind's p99 | Stalled | Watch p99 | Peak MiB | Cores, all replicas |
|---|---|---|---|---|---|---|--:|--:|
| `writes` | now | 4.0, 4.2, 4.0 | 7.4, 7.9, 7.4 | | 0, 0, 0 | | 3,711 | 8.3-8.7 |
| | baseline | 4.0, 4.2, 3.9 | 7.3, 8.3, 7.3 | | 0, 100, 0 | | 3,627 | 8.1-8.7 |
| | etcd | never | never: it answered 23,000 to 27,000 a second | | 40,000 | | 1,914 | 16.6-17.1 |
| `mixed` | now | 3.1, 3.2, 3.6 | 6.0, 6.3, **7.8** | 6.8, 7.1, 8.6 | 0, 0, 0 | 21, 23, 22 | 3,617 | 8.9-9.1 |
| | baseline | 3.3, 3.2, 3.1 | 6.3, 6.0, 5.9 | 7.1, 6.9, 6.7 | 0, 0, 0 | 21, 18, 18 | 3,548 | 8.8-9.1 |
| `writes -rate 120000` | now | 5.8, 5.1, 5.4 | 13.1, 10.0, 12.2 | | 500, 100, 200 | | 3,704 | 11.1-11.3 |
| | baseline | 5.7, 5.7, 5.2 | 17.1, 13.8, 14.5 | | 700, 400, 600 | | 3,882 | 11.0-11.4 |
| `mixed -stock-client -rate 30000` | now | 3.0, 3.0, 3.0 | 6.6, 6.7, 6.5 | 7.7, 7.6, 7.3 | 100, 0, 100 | 27, 24, 27 | 3,625 | 8.0 |
| | baseline | 3.6, 3.5, 3.6 | 20.5, 20.4, 20.3 | 22.4, 22.0, 22.0 | 2,300, 2,400, 3,200 | 27, 30, 29 | 3,647 | 10.8-11.1 |
| | etcd | 60, 70, 47 | 371, 387, 389 | 405, 421, 437 | 40,000 | 313, 352, 384 | 3,272 | 14.2-14.6 |

At 60,000 a second nothing has changed since the baseline, but for 80 MiB more memory and perhaps 3 ms more for watches. etcd also left 405 to 446 locks stuck in each mixed run. It was not run
at 60,000 mixed or at 120,000 writes, having failed at half of each. In the round with 7.8, the machine's processors waited 101 s for their host, against 21 and 24.

On the development machine, during a quiet spell and just after `80ec9ce`, single runs were much better: 4.7 for `writes`, 3.9 for `mixed`, 5.9 at 120,000 and 4.2 with the stock client. The host matters more than any change of ours.

### Fifteen minutes

`lab run long-writes` at `ec6337b`, once, on the development machine: no command failed, no answer was wrong and the leader stayed.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99, ms | 6.3 | 6.2 | 6.7 | 7.3 | 7.8 | 8.1 | 8.1 | 6.5 | 6.7 | 5.1 | 5.0 | 4.8 | 4.9 | 4.7 | 4.8 |
| Most memory, MiB | 3,760 | 3,840 | 3,935 | 4,031 | 4,066 | 4,066 | 4,066 | 4,067 | 4,067 | 4,067 | 4,067 | 4,067 | 4,067 | 4,067 | 4,067 |
| Most disk, GiB | 4.9 | 8.7 | 8.7 | 8.8 | 9.0 | 8.8 | 9.0 | 8.8 | 9.0 | 8.8 | 8.7 | 8.8 | 8.7 | 8.8 | 9.0 |

It was over 25 ms for 4.6 s in all, in one second of every twenty, which is how often the generator collects. **The leader's memory rose for four minutes** before it lay flat, to 400 MiB above a follower's.
In a small run its live heap stayed at 159 MB while the spans in use grew, so we take it for fragmentation. `c80f152` did the same there.

## Faults, catch-up and overload, at f67bb53

Three rounds on the quiet machine. **Every referee run was clean.** Recoveries are in the order of the faults.

| Workload | Healthy p99 | Whole-run p99 | Recoveries | Worst settled p99 | Stalled | Leader changes | Whole again | Peak MiB |
|---|---|---|---|--:|---|---|---|--:|
| `slow-leader` | 7.8, 7.3, 7.2 | 8.3, 7.9, 8.1 | 0, 100, 100; 0, 100, 50; 0, 100, 50 | 8.1 | 300, 200, 200 | 3, 3, 3 | 1,013 at most | 3,945 |
| `slow-follower` | 8.0, 7.5, 7.6 | 7.9, 7.5, 7.7 | 0, 0, 50 in each | 8.3 | 0, 0, 0 | 0, 0, 0 | 811 | 3,960 |
| `two-slow` | 6.1, 5.9, 6.3 | 7.4, 8.2, 7.3 | 0, 150, 50; 200, 150, 100; 0, 150, 100 | 8.1 | 300, 500, 400 | 3, 3, 3 | 6 | 4,254 |
| `laggard` | 7.1, 8.1, 7.1 | 7.4, 7.5, 7.5 | 0 in each | 7.3 | 0, 0, 0 | 0, 0, 0 | 7 | 3,864 |
| `rebuild` | 7.8, 7.5, 7.9 | 8.3, 8.3, 8.5 | 0, 100, 100 in each | 8.1 for the wipe; 9.3 | 200, 200, 200 | 1, 1, 1 | 5,597 | 3,836 |
| `slow-majority` | 5.8, 6.1, 6.3 | 624, 660, 666 | p99 was 57 to 63 in the first second after the disks healed, then 5 to 7 | 729 | 12,200 at most | 1, 0, 0 | 6 | 3,650 |

From the lab, in the same rounds. None had a violation or lost a lease.

| Scenario | Healthy p99 | Result |
|---|---|---|
| `surge`, one core a replica | 8.5, 8.4, 9.8 | 84,500, 82,500 and 81,900 answered of 225,000 a second, against 84,000 to 85,000 in the last step. Back 350, 300 and 350 ms after, though the third then had seconds of 20 and 29 ms. **0, 4 and 3 changes of leader in the whole run**; we did not keep when |
| `quorum-loss` | 6.2, 6.1, 5.8 | back 1,200, 1,200 and 1,250 ms after the quorum |
| `replace-member` | 5.9, 5.6 | none failed; settled at 5.5 to 5.7. There was no time for a third |

And on the development machine, where other work ran at idle priority and memory touched for the first time is slow. None had a violation or lost a lease, and only overloads and outages failed a command.

| Scenario | Commit | Healthy p99 | Result |
|---|---|---|---|
| `two-rebuild` | `0a5c34f` | 5.2 | settled at 6.0 |
| `two-rebuild` | `5cd460c` | 5.4 | settled at 7.4 |
| `slow-leader --secure` at full load | `5cd460c` | 4.9 | recoveries 0, 100, 250; the loss then settled at **11.0**, just over twice |
| a 2 GB backup under the everyday load | `5cd460c` | 5.2 | saved in 17 s; a replica restored from it gave the same hash, and with one byte changed it was refused |
| `worst-case` | `f67bb53` | 4.9 | recovery 100, settled at 5.3; 1.003 received for each offered |
| `replace-member` | `0a5c34f`; `f67bb53` three times | 4.5; 5.4, 4.3, 4.3 | follower and leader settled at 4.8 and 5.0; 8.4 and **11.4**, 4.5 and 7.4, 4.5 and 6.4 |
| `rolling-restart` | `0a5c34f`, `118d478` (unchecked), `f67bb53` | 4.4, 6.6, 4.2 | none failed. Fourteen of fifteen served again in 2.6 to 9.4 s, and one in **11.8** |
| `quorum-loss` | `0a5c34f`, `118d478` (unchecked) | 4.3, 5.0 | healthy in the third second after, but **"never" by the lab's measure** in both, for later seconds of 13 to 43 ms and the [generator's own end](lab.md#the-generators-collections) |
| `surge` | `0a5c34f` | 4.8 | 119,000 answered a second; no change of leader; healthy in the second second after, but **"never"** for one of 31 ms five seconds later |
| `surge`, three times; once at 270,000 a second | `f67bb53` | 20, 17, 17; 12 | 73,500, 72,600 and 74,800 answered; 81,100. That is above every later step. Back 300 to 350 ms after, with later seconds of 10 to 32 ms. No change of leader at any time |

Those last four were made to find when the leader changes, and it never did. We take the two runs above to have changed it in the closing steps, as [load that creeps](overload.md) does, but have not shown it.
Writes that are refused for load are not sent again in `surge`; only those that time out are.

## Every workload three times, at 9794db4

On the development machine, on a day when its host was busy. For the first 45 minutes the host took up to half of every core ([starved-machines.md](starved-machines.md)), so we waited.
In these runs it took from nothing to 0.8 of a core on average, more towards the end, and 1.3 cores in the last `-disk` run. This machine is slow to supply fresh memory. No run had a wrong answer, and none of Steadyhand's
had a crash, a lost lease, a stuck lock or a watcher left behind. None is left out. The client's login has changed by four lines since.

**This is not the whole comparison.** The baseline ran once, and not always next to our run. etcd ran once on five workloads. Their `writes`, `mixed`, `slow-leader` and `slow-follower` shared the machine with tests at idle priority, and ours only with a few small ones,
so the table does not show that we are faster than the baseline there.

| Workload | Run | Healthy p99 | Whole-run p99 | Recoveries | Worst settled p99 | Stalled | Failed | Leader changes | Peak MiB |
|---|---|--:|--:|---|--:|--:|--:|--:|--:|
| `writes` | 1 | 5.9 | 5.9 |  |  | 0 | 0 | 0 | 3,697 |
|  | 2 | 7.2 | 7.2 |  |  | 0 | 0 | 0 | 3,687 |
|  | 3 | 7.2 | 7.2 |  |  | 0 | 0 | 0 | 3,698 |
|  | baseline | 11.6 | 11.6 |  |  | 200 | 0 | 0 | 3,615 |
|  | etcd | never | never |  |  | 40,000 | 1,695,511 | 0 | 2,011 |
| `mixed` | 1 | 5.1 | 5.1 |  |  | 0 | 0 | 0 | 3,585 |
|  | 2 | 5.6 | 5.6 |  |  | 0 | 0 | 0 | 3,640 |
|  | 3 | 7.5 | 7.5 |  |  | 0 | 0 | 0 | 3,612 |
|  | baseline | 7.4 | 7.4 |  |  | 0 | 0 | 0 | 3,555 |
| `slow-leader` | 1 | 6.0 | 8.1 | 0; 100; 50 | 8.2 | 200 | 0 | 3 | 3,939 |
|  | 2 | 7.6 | 9.3 | 350; 100; 50 | 12.6 | 300 | 0 | 3 | 3,950 |
|  | 3 | 10.7 | 10.8 | 0; 100; 0 | 10.7 | 300 | 0 | 3 | 3,902 |
|  | baseline | 10.2 | 11.6 | 0; 100; 100 | 14.8 | 600 | 0 | 3 | 3,945 |
|  | etcd | never | never | never; never; never | never | 70,000 | 3,716,257 | 2 | 2,706 |
| `slow-follower` | 1 | 7.2 | 8.5 | 0; 0; 100 | 8.0 | 0 | 0 | 0 | 3,880 |
|  | 2 | 8.3 | 9.5 | 0; 0; 100 | 10.3 | 200 | 0 | 0 | 3,792 |
|  | 3 | 9.0 | 9.3 | 0; 0; 0 | 9.2 | 200 | 0 | 0 | 3,851 |
|  | baseline | 13.7 | 13.6 | 0; 0; 0 | 15.2 | 1,100 | 0 | 0 | 3,866 |
| `two-slow` | 1 | 7.2 | 1,441 | 200; **6,650**; **6,050** | 33.5 | 6,300 | **1,851** | 3 | 3,873 |
|  | 2 | 5.5 | 43.0 | 200; 200; 1,000 | 8.0 | 1,500 | 0 | 3 | 3,998 |
|  | 3 | 7.6 | 17.2 | 200; 200; **6,550** | 21.0 | 2,100 | 0 | 3 | 3,897 |
|  | baseline | 4.9 | never | 200; **10,600**; **never** | never | 9,500 | **70,621** | 3 | 3,867 |
|  | etcd | never | never | never; never; never | never | 85,000 | 5,083,935 | 0 | 4,942 |
| `laggard` | 1 | 6.7 | 6.9 | 0 | 6.3 | 100 | 0 | 0 | 3,925 |
|  | 2 | 9.6 | 9.0 | 0 | 8.2 | 0 | 0 | 0 | 3,846 |
|  | 3 | 7.8 | 8.2 | 0 | 7.8 | 0 | 0 | 0 | 3,863 |
|  | baseline | 7.0 | 7.8 | 0 | 6.4 | 100 | 0 | 0 | 3,874 |
| `rebuild` | 1 | 7.1 | 9.3 | 0; 100; **11,050** | 18.8 | 400 | 0 | 1 | 3,756 |
|  | 2 | 7.5 | 15.2 | 700; **never**; **11,800** | 24.6 | 1,000 | 0 | 1 | 3,939 |
|  | 3 | 10.1 | 12.3 | 0; 100; 100 | 18.3 | 400 | 0 | 1 | 3,934 |
|  | baseline | 6.0 | 9.7 | 0; 100; **never** | 14.2 | 200 | 0 | 1 | 3,915 |
| `slow-majority` | 1 | 5.0 | 588 | never | 616 | 12,300 | 0 | 0 | 3,642 |
|  | 2 | 9.5 | 658 | never | 718 | 12,400 | 0 | 1 | 3,621 |
|  | 3 | 6.8 | 642 | never | 611 | 12,300 | 0 | 1 | 3,631 |
|  | baseline | 4.9 | 582 | never | 584 | 12,300 | 0 | 0 | 3,575 |
| `writes -disk` | 1 | 125 | 125 |  |  | 19,000 | 0 | 0 | 3,672 |
|  | 2 | 1,105 | 1,105 |  |  | 30,200 | **11,818** | 0 | 3,693 |
|  | 3 | never | never |  |  | 36,700 | **256,248** | 5 | 3,986 |

etcd gave no result on `mixed`, where it still did not answer a minute after the load, nor on `slow-follower`, which we stopped after seven minutes. Two of its replicas died in `two-slow`.
Ours had a watch p99 of 18 to 29 in `mixed`, and after `slow-majority` was healthy in the second second. Its "never" is expected: three disks are slow.

**Promise 3 was missed in two of the three `two-slow` runs, and the recovery from `rebuild`'s closing pause and kill in two of three**, by the referee's measure. All six had passed at `f67bb53` on the quiet machine.

- In the first `two-slow` the slow pair was convicted, and the leader replaced, within a tenth of a second, and yet the median was over 100 ms for the next four seconds. The baseline's run, straight after, was worse.
- We watched the second, which had a milder bout in the same second. The healthy replicas' doors were all but empty, and they went on applying at the usual rate. From its 55th second the clients' process was taking
  100 fresh huge pages a second, and 270 in the bout, with three cores idle. So we think that the clients were waiting for memory, as [they have before](client-backlog.md). That is inferred, and was not seen in the first run.
- The other misses are single seconds of 18 to 48 ms, late in a fault or during the catch-up after it. With two replicas out, any pause of the other three shows.

**`writes -disk` missed in all three runs, and failed commands in two.** See [what the disk can take](checkpoint-chain.md#smaller-steps-and-what-the-disk-can-take). Two more runs of the older code, while the host was at its busiest, failed 1.1 and 0.9 million; in the first the disk was also nearly full.

## Every workload three times, on the final code

*Final* is `0e7de42`; only tests and documents have changed since. This is a new development machine, whose host took under one core on average in every run. **Every run of Steadyhand was clean**, and none is left out.
The runs of `b4fffca` were meant to be the final ones, until the audit [changed the code](small-disks.md). So the baseline alternated partly with those, and partly with the final code.
Some runs had a compiler or one test beside them, at idle priority.

| Workload | Code | Healthy p99 | Whole-run p99 | Slowest recovery | Worst settled p99 | Stalled | Failed | Peak MiB |
|---|---|---|---|---|---|---|---|--:|
| `writes` | **final** | 5.4; 5.1; 5.1 | 5.4; 5.1; 5.1 |  |  | 200; 0; 0 | 0; 0; 0 | 3,751 |
|  | `b4fffca` | 5.1; 5.0 | 5.1; 5.0 |  |  | 200; 0 | 0; 0 | 3,727 |
|  | baseline | 4.9; 5.0; 5.0 | 4.9; 5.0; 5.0 |  |  | 0; 0; 200 | 0; 0; 0 | 3,628 |
|  | etcd | never | never |  |  | 40,000 | 975,157 | 1,932 |
| `mixed` | **final** | 5.0; 4.1; 4.5 | 5.0; 4.1; 4.5 |  |  | 0; 0; 0 | 0; 0; 0 | 3,690 |
|  | `b4fffca` | 4.1; 4.4 | 4.1; 4.4 |  |  | 0; 0 | 0; 0 | 3,632 |
|  | baseline | 4.4; 4.2; 4.5 | 4.4; 4.2; 4.5 |  |  | 200; 200; 0 | 0; 0; 0 | 3,552 |
|  | etcd | never | never |  |  | 40,000 | 2,216,461 | 7,079 |
| `slow-leader` | **final** | 5.3; 5.1; 5.8 | 6.5; 6.0; 7.0 | 50; 100; 200 | 6.2; 12.1; 6.6 | 300; 300; 400 | 0; 0; 0 | 3,982 |
|  | `b4fffca` | 5.0; 5.0 | 6.3; 10.0 | 100; 1,200 | 8.0; 9.8 | 400; 400 | 0; 0 | 3,983 |
|  | baseline | 5.0; 5.2; 6.3 | 7.9; 7.0; 8.0 | 100; 100; 100 | 11.8; 9.1; 26.3 | 900; 400; 400 | 0; 0; 0 | 3,924 |
|  | etcd | never | never | never | never | 70,000 | 2,906,096 | 7,859 |
| `slow-follower` | **final** | 9.0; 5.4; 6.0 | 6.4; 5.8; 6.3 | 0; 100; 50 | 7.4; 11.9; 6.7 | 200; 200; 100 | 0; 0; 0 | 3,896 |
|  | `b4fffca` | 5.3 | 5.6 | 50 | 5.6 | 0 | 0 | 3,967 |
|  | baseline | 4.9; 4.9; 7.1 | 5.5; 5.2; 6.6 | 50; 100; 0 | 6.5; 6.4; 16.2 | 100; 100; 100 | 0; 0; 0 | 3,859 |
| `two-slow` | **final** | 4.8; 4.5; 4.4 | 7.6; 6.3; 5.1 | 800; 200; 150 | 13.3; 7.2; 12.3 | 500; 600; 500 | 0; 0; 0 | 3,983 |
|  | `b4fffca` | 6.7; 4.2 | 6.7; 4.9 | 150; 150 | 8.2; 12.1 | 500; 400 | 0; 0 | 3,912 |
|  | baseline | 6.3; 5.4; 4.6 | 7.0; 6.5; 6.9 | 200; 150; 200 | 7.5; 6.9; 9.0 | 500; 600; 300 | 0; 0; 0 | 3,876 |
| `laggard` | **final** | 10.7; 5.5; 7.7 | 6.5; 5.2; 6.7 | 0; 0; 0 | 5.4; 5.2; 5.6 | 200; 100; 100 | 0; 0; 0 | 3,857 |
|  | `b4fffca` | 4.8 | 5.3 | 0 | 5.0 | 0 | 0 | 3,852 |
|  | baseline | 4.8; 5.4; 7.5 | 5.5; 5.9; 7.8 | 50; 50; 0 | 5.6; 5.1; 8.3 | 200; 200; 200 | 0; 0; 0 | 3,893 |
| `rebuild` | **final** | 5.8; 5.0; 5.0 | 7.6; 5.4; 5.5 | 100; 50; 50 | 9.6; 6.7; 7.4 | 400; 400; 200 | 0; 0; 0 | 3,964 |
|  | `b4fffca` | 5.2; 4.9 | 6.8; 5.8 | never; 50 | 13.2; 9.8 | 200; 200 | 0; 0 | 3,959 |
|  | baseline | 5.2; 5.0; 6.6 | 8.1; 7.0; 6.5 | 10,800; 50; 50 | 13.4; 9.9; 9.6 | 200; 300; 200 | 0; 0; 0 | 3,934 |
|  | etcd | never | never | never | never | 70,000 | 2,547,566 | 4,873 |
| `slow-majority` | **final** | 4.5; 4.1; 6.5 | 592; 651; 648 | never; never; never | 596; 739; 730 | 12,100; 12,100; 12,200 | 0; 0; 0 | 3,667 |
|  | `b4fffca` | 4.0 | 575 | never | 576 | 12,100 | 0 | 3,644 |
|  | baseline | 4.0; 4.1; 4.7 | 580; 571; 568 | never; never; never | 588; 572; 569 | 12,100; 12,100; 12,200 | 0; 0; 0 | 3,579 |
| `writes -disk` | **final** | 1,034; 4.8; 256 | 1,034; 4.8; 256 |  |  | 5,800; 0; 10,000 | 0; 0; 0 | 3,832 |
|  | `b4fffca` | 11.0; 11.4; 273 | 11.0; 11.4; 273 |  |  | 700; 400; 11,900 | 0; 0; 0 | 3,723 |
|  | baseline | 63.3; 75.6; 142 | 63.3; 75.6; 142 |  |  | 16,000; 18,000; 16,800 | 0; 0; 0 | 3,625 |
|  | etcd | never | never |  |  | 40,000 | 1,073,017 | 1,924 |
| `writes -rate 120000` | `b4fffca` | 6.4 | 6.4 |  |  | 0 | 0 | 3,675 |
|  | baseline | 8.9 | 8.9 |  |  | 400 | 0 | 3,618 |
| `mixed -stock-client -rate 30000` | `b4fffca` | 5.2 | 5.2 |  |  | 200 | 0 | 3,664 |
|  | baseline | 9.2 | 9.2 |  |  | 600 | 0 | 3,651 |

- **Every recovery from a minority's fault took under 5 s** on the final code. Once each, `b4fffca` and the baseline missed it for `rebuild`'s closing kill, through one second of 17 to 18 ms while two replicas came back. Nothing was changed for that, so it can recur.
- Some settled figures are over twice the healthy one although the recovery is short. Those that we looked at hold one or two seconds of 21 to 48 ms. The baseline has such figures too. The late seconds [proved to be the machine's](two-minute-stall.md).
- `slow-majority`'s "never" is expected. It was healthy in the second second after the disks were.
- **etcd ran once, and not three times**: it answers well under the load offered even without a fault. It gave no result on `slow-majority`, where it did not answer a minute after the load. One of its replicas died in `rebuild`, and two in `mixed`.
  Its `mixed` and `slow-leader` shared the machine with tests, the latter at normal priority. Its `slow-follower` and `two-slow` are [from the other machine](#every-workload-three-times-at-9794db4), where one `laggard` also failed 4,288,465 commands.
- `writes -disk` follows [the disk](busy-disk.md#a-disk-with-nothing-else-on-it).
- `rolling-restart` ran once, at `b4fffca`: no command failed, and the replicas served again in 1.9 to 5.3 s. The final code's runs are [below](#the-long-run-restarts-and-higher-loads-on-the-final-code).

## The long run, restarts and higher loads, on the final code

Still `0e7de42`, on the same machine, with [sleeping threads](two-minute-stall.md) beside nearly every run. No run had a wrong answer, and none is left out.

**The machine changed part of the way through.** It was paused for 6, 17 and 191 s, and afterwards was slow to supply memory: 2 GiB came at once, but 16 GiB at 214 MiB/s. The lab's start, which touches its heap, went from 6 or 7 s to a minute.
Runs marked † came after that, and several of them are **not clean**.

`lab run long-writes`, once, with its disks in memory: no command failed and the leader stayed. It was over 25 ms for 9.2 s in all, mostly at the generator's collections. The baseline and etcd were not run.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99, ms | 5.6 | 6.9 | 8.5 | 12.1 | 6.1 | 8.1 | 6.9 | 6.9 | 7.7 | 6.5 | 11.2 | 7.5 | 8.6 | 7.4 | 5.7 |
| Most memory, MiB | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,715 | 3,744 | 3,744 | 3,744 | 3,744 |
| Most disk, GiB | 5.1 | 8.8 | 9.0 | 8.8 | 8.9 | 8.8 | 8.9 | 8.9 | 8.9 | 8.9 | 9.0 | 8.8 | 9.0 | 8.8 | 9.0 |

| `rolling-restart` | Commands failed | Slowest to serve again, s |
|---|---|---|
| Final | 0; 0; **5,034**†; **252,529**† (39 leases lost) | 4.8; 8.8; 24.5†; 20.6† |
| Baseline | 0; 0; 809,276† (7 leases lost) | 11.8; 11.1; 67.4† |

Our third run was storing its keys when the long pause came. It failed 1,496 commands before the first restart, and the rest during the restarts. In the fourth, loading a folder took up to 12.6 s where it had taken 5.5, and the failures began when the lab's own process fell silent for 12 s. The replicas' logs
show nothing amiss in that time, beyond the one that was restarting. Failures went on for another 12 s, in which two more replicas were judged slow. We suspect the same wait for memory as below, but did not watch these.
**Both stand as failures, with the cause unproven.** etcd was not run.

| p99, ms (commands failed) | Final | Baseline | etcd |
|---|---|---|---|
| `writes -rate 120000` | 8.2; **53.8**†; 9.7†; 19.1† | never† in all three (558,294 to 752,822) | never† in all three (3.8 to 3.9 million) |
| `mixed -stock-client -rate 30000` | **never**† in all three (132,789 to 168,853; 15,669 to 17,689 leases lost) | never† in all three (165,674 to 186,413; 12,559 to 16,523 leases lost) | never† in all three (90,525 to 124,897; a replica died in each) |
| The same, with the referee keeping its memory | 10.0†; 10.0†; 5.4†, all clean | 31.6†; 25.2†, both clean | not run |

The baseline had 8.9 at 120,000 before the machine changed, so the first row is no measure of the gain.

With etcd's client, ours and the baseline's all stopped for about 18 s, some 34 s into the run. We watched our third from outside, and **there it was the referee itself that stopped**. The referee's resident memory fell from 34 GB to 9 as the load began, [as it does](#two-things-to-know-about-the-referee).
It later grew again, and after eight seconds of that it spent next to no time in user code, and grew by 150 MB a second. A linearizable read of one key on one replica, from another process, took 1 to 3 ms all the while. The leases last 12 s, and nobody was renewing them. One watcher was also left behind in that run, and two in the baseline's first.
The last row is the same referee, workload and seed, with `GODEBUG=madvdontneed=0` for the referee alone, so that it keeps the memory that it has touched. It tests that explanation, and does not replace the row above. An independent reader found it as strict on the server.

## Earlier commits, on the same kind of machine

| Commit | Workload | Result |
|---|---|---|
| 5f2d716 | `mixed -rate 20000`, `mixed`, `writes` | clean; p99 4.8, 8.3, 8.4 |
| 5f2d716 | `mixed -rate 20000 -stock-client` | 215,474 failed ([stock-clients.md](stock-clients.md)) |
| 5f2d716 | `mixed -stock-client` | 30,057 a second answered; the clients used up their 12 cores |
| 1411baa | `laggard` | clean; p99 7.5 against 7.2 healthy; no leader change; peak 3,838 MiB |
| 1411baa | `slow-majority` | clean; healthy a second after the disks are |
| 1411baa | `two-slow` | clean; recoveries 200, 250, 500 |

## Two things to know about the referee

- It touches its clients' heap in advance, but Go's scavenger gives that memory back within seconds of the load starting (we saw
  15.6 GB fall to 2.2). The clients then run on pages touched for the first time, which is the very stall that it means to avoid:
  see [client-backlog.md](client-backlog.md).
- `peak_mib` and `cores` read 0 where `/proc` belongs to another PID namespace. Run it under `unshare --mount-proc` there.
