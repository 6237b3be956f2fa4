# Random workloads across zones, and loss without the short timeout

**The aim is not shown.** It is ten fresh random workloads with `-rtt 2ms -link-mbit 2000`, each clean and with every recovery within 5,000 ms. Five were run, and two met it. No code was changed.

All ran on a 32-core machine that was busy with other work: its load average was 55 to 180 whenever it was looked at. The kernel's own round trip (`ping_p99`) shows how much that cost.
A busy machine also raises the healthy p99, which makes recovery easier. So neither the passes nor the misses settle anything. Times are in ms, and no answer was wrong.

| Seed | Commit | `ping_p99` | Healthy p99 | Failed | Recoveries |
|---|---|--:|--:|--:|---|
| 4511 | `8f1d38b1` | 1,709 | failures | **446,140** | none could be judged |
| 4512 | `8f1d38b1` | 14 | 33 | 0 | 4,650, 100, 0, 0, 350, 350 |
| 4513 | `8f1d38b1` | 15 | 36 | 0 | 100, **never**, 2,000, 0, 0 |
| 4514 | `8f1d38b1` | 24 | 73 | 0 | 0, 1,750, 450, 5,000, 500 |
| 4515 | `09391e94` | 73 | 252 | **294,041** | 0, 0, **never**, 1,450, 3,050 |

In 4511 commands failed before any fault. In 4515 they began to fail between two faults, a second after a narrowed link was restored. Latency had been rising for two seconds before that.

**The long recoveries of the clean runs came with bursts,** of 65,000 to 100,000 commands a second. In 4513 the leader that lost 1% of its packets left within a second.
p99 then rose to between 134 and 321 for exactly the six seconds of the burst. Whether the same burst would have done so with no fault was not tried.

## A leader with a slow disk stays for two seconds

In 4512 a leader whose syncs took 120 ms stayed for 2.06 s after its verdict, and in 4514 one at 14 ms stayed for 2.2 s. The verdict waits for 64 times the leeway, so that clients who leave may relieve the leader.
But a verdict against a disk moves no clients. Meanwhile far followers lose their [shorter path](fewer-hops.md), which needs the leader's own sync.

One scenario, with 3 ms of jitter and 40,000 commands a second, showed it too. The median rose from 31 to 43 for 2.9 s. The second that had the change then had a p99 of 218.

**Tried: no such wait for a disk** ([patch](data/slow-disk-leader-leaves-sooner.patch)). At 20,000 a second, with two jitters, three delays and three seeds, all 18 recoveries were 0 both with it and without.
It could also make a cloud disk's passing stall change the leader, so it was not kept. Why the change itself cost 218 is the better question, and is open.

## Without the short retransmission timeout

Linux before 6.15 lacks [two socket options](retransmission.md). A build of `09391e94` that sets neither ran once on the same machine, which is not a test of Linux 6.1 itself.
It had the same links, 30,000 mixed commands a second from 300 clients, 100,000 keys and faults of 9 s. The run was clean, with a healthy p99 of 44.

| Leader; follower | Recovery | p99 of the first second | Of each later one |
|---|--:|--:|--:|
| 5% of a core; 10% loss | 100 | 151 | 17 to 30 |
| 10% loss; 5% of a core | 100 | 107 | 17 to 24 |
| 10% loss on both | 0 | 42 | 18 to 27 |

## At peak

A shortened `two-slow -rate 150000 -clients 1000` of `8f1d38b1` says nothing about its five seconds. The clients got 2.8 cores of the 10 that they need, most commands failed before the fault, and 1,681,860 did in all.

## Next

On a quiet machine, run 4513 with and without its faults, and 4515. Then take ten seeds that are not in this table.
