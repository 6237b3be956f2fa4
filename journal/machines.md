# The first runs on separate machines

[machines-with-spreading.md](machines-with-spreading.md) has later runs. These came before them, one run each, at 60,000 commands a second on 2 GB unless it says otherwise. No checked run had a wrong answer from Steadyhand.

| Build | Run | What happened |
|---|---|---|
| before `34f139f` | mixed, healthy, untouched memory | p99 78 ms |
| the same | `machines` | 637,293 failed. Void: nftables was missing, so the lab killed the replica that should have lost packets, and a later pair made a majority. It now checks first. |
| `34f139f`, CUBIC | mixed, healthy | p99 about 25 ms in most seconds; not checked, since the records were lost |
| the same | all writes, healthy | p99 752 ms: two chains of three changes of leader, with no fault |
| the same | `machines` | 756,702 failed, and about 25 changes of leader. Only two faults recovered in 5 s. |
| the same | `machines`, all writes | failed for most of its length; no fault recovered in 5 s |
| | etcd at 5,000 a second | no fault recovered; 1,735 leases lost |
| just before `8204898` | three zones | two changes of leader without a fault; cut short before its check. Afterwards its leader was moved 30 ms away, and was replaced within a second. |
| the same | one replica 30 ms away | 26,057 failed: each new leader's own queue overflowed, and it was replaced for losing packets |
| `8204898` | `fleet` on 50 machines | 580,892 failed, and 1,680 leases lost. Storing the keys had left two followers behind, so the slow leader made three. One client machine was also out of CPU. |
| `85d5593` | `fleet` on 50 machines | 30,934 failed, and 1,009 leases lost. The replicas were well, and six client machines were not. |

**Two defects** showed only here. A catch-up over a link that was full kept abandoning its fetches, and ran for over 35 s (`066bd7d`). And a new leader was blamed for the backlog that it
was sending, so changes came in chains (`4cbb9d3`). With both fixed, and other work besides, the same `machines` scenario failed no command at `f8ae6d7`.

**Two things in the test changed** for `fleet`. Several generators stored the keys at 50 MB/s, so that a run began with five healthy replicas; [that has been undone](test-changes.md). And the clients were spread over 80 machines.
Both make it easier, so the runs on 50 stand as misses. A client process that is short of CPU can still fall so far behind that it loses its leases.

**Wrong guess.** Followers were judged 60 to 90 ms behind every few seconds, and we blamed BBR on our sockets, which cuts its window every ten seconds. With CUBIC it went on. The
machines' tunnels are themselves TCP with BBR, which is the likelier cause, and was not tested.

**Not built then ([it is now](fan-out.md)): taking the fan-out off the leader.** All writes at 60,000 held while healthy, at 240 to 260 MB/s out, but that is where these machines' networks give out, and leadership was restless.
A door could send its batch to every replica, and the leader only a reference to those that have acknowledged it. That needs a short wait at the leader, and more packets. It was only reasoned about.

**Seen at `dd11201`.** Healthy leaders were replaced for replies of 1.5 to 2 ms against 1 ms. The rule added in `107b395` is the suspect: no earlier run did that.

## Before spreading

Replicas of 8 cores, and four client machines of 4. The scenario is `machines`: six faults of 12 s, 10 s apart. A cell is the **recovery** in seconds (until p99 is within twice
its healthy value and stays so), then the p99 in ms from 5 s into the fault. Misses of the 5 s are in bold.

| | Mixed, direct | The same, later | Mixed, through 4 relays | All writes | All writes, later | etcd 3.7.4, mixed |
|---|--:|--:|--:|--:|--:|--:|
| Commit | `f8ae6d7` | `dd11201` | `f8ae6d7` | `f8ae6d7` | `dd11201` | |
| Offered a second | 60,000 | 60,000 | 60,000 | 60,000 | 60,000 | **5,000** |
| Healthy p50, p99 | 6.4, 13.5 | 6.1, 10.7 | 7.3, 13.4 | 6.8, 14.7 | 8.1, **526** | 7.2, 19.6 |
| Leader: 300 ms fsync | 0.2, 21 | 2.7, 19 | 0, 14 | 1.8, 12 | -, 66 | **never** |
| Leader: 5% of a CPU | **10**, 38 | 1.2, 16 | 0.1, 13 | **6.7**, 874 | -, 19 | **never** |
| Leader: 10% loss | 0.1, 22 | **11**, 56 | 0, 15 | 2.1, 20 | -, 14 | **never** |
| Pair: fsync | **7.9**, 66 | 2.3, 16 | 0, 24 | **never**, 493 | -, 17 | **never** |
| Pair: CPU | **never**, 121 | **5.6**, 103 | **10.9**, 106 | **never** | -, 136 | **never** |
| Pair: loss | 0.7, 22 | **never** | 0, 17 | **never** | -, 55 | **never** |
| Failed commands | 0 | 74,232 | 0 | 1,169,018 | 0 | 123,294 |
| Leases lost | 0 | 0 | 0 | | | 1,144 |
| Changes of leader | 7 | 10 | 6 | 14 | 16 | not counted |
| Cores: leader, follower | 3.2, 2.0-2.9 | 3.1, 2.5-3.0 | 2.7, 1.9-2.2 | 3.3, 2.1-2.8 | 2.0-3.0 | 2.9, 2.0-2.4 |
| Leader's MB/s out | 114 | 113 | 113 | 261 | 240 | 11 |
| GiB resident | 3.5 | 3.5 | 3.5 | 3.5 | 3.5 | 1.3-1.9 |

**The promise was met for three of the six faults directly, and for five through relays.**

- In the first and third columns the misses are single bad seconds, of 30 to 175 ms. With two replicas slow, any stall of the other three stops the quorum.
- In the second, four healthy leaders were replaced for replies of 1.5 to 2 ms against 1. And a replica was still catching up from the CPU fault when the pair's loss began, so three were unwell.
- In the fourth, the 8 GiB data disks filled after 100 s. The cluster stopped, and the keys could not be read back at the end. The fifth had 24 GiB.
- In the fifth, leadership changed four times before any fault. Twice a healthy p99 of 526 ms is no test, so it has no recoveries.
- etcd also kept abandoned leases too long, 69 times, as [expected](../docs/internals/testing.md#checks).

Cores and memory in the table are from inside, while healthy, and include the tunnel. From outside, with the hosts' work for them, the busiest replica took 65 to 69% of its
8 cores, a client machine 69 to 85% of 4, and a relay 84 to 86% of 4. Every machine showed about 64% of its memory, which is what was touched beforehand. etcd has no reading from outside.

## 40,000 clients, before spreading

These figures had the keys stored at 50 MB/s, which the lab no longer does. Unpaced, that load left two followers behind, and one fault then cost 1,680 leases. See [fan-out.md](fan-out.md#catching-up).

The scenario is `fleet`, at `85d5593`: five replicas of 6 cores, eight relays of 3, and **80 client machines** of one. Each client has its own connections, a 10 s lease and a watch.
There are 60,000 commands a second on 2 GB, 12,000 of them renewals, and a watched key changes every 4 s.

| | Target | Measured |
|---|--:|--:|
| Leases lost; commands failed | 0 | 0; 0 |
| Healthy p99 | 25 ms | **65 ms**: 22 to 45 in most seconds, and about 85 in those with a change |
| The leader at 5% of a CPU | | recovery at once; p99 72 ms |
| A change reaches 99% | 250 ms | 119 ms at the median, 223 at worst; **420** during the reconnection |
| p99 after all reconnect at once | back in 10 s | 6.6 s, and up to 1.4 s a command meanwhile |

**With 50 client machines it failed.** Some of them ran out of CPU, fell seconds behind, and lost 1,009 leases while the replicas were well.
In a further run on 80, one relay was delayed by 100 ms, one frozen and one killed, in turn. Nothing failed, no lease was lost, and the worst second's p99 was 238 ms. One change took 2.3 s.
