# Separate machines, with and without spreading

These runs are from before [slowness was judged as it is now](noisy-machines.md), and from when spreading needed `--link-mbit`.

All on virtual machines with AMD EPYC cores, with [`lab load`, `lab replica` and `lab check`](../docs/internals/testing.md#other-clusters-and-several-machines). Each figure is **one run**.
Steadyhand gave **no wrong answer in any checked run**, with 2 to 6 ms allowed for clock error. [machines.md](machines.md) has the earlier and worse runs.

These machines are worse than a real network. Packets cross a tunnel that uses their own cores, on some of them a link stalls for 60 ms or more every few seconds, and the hosts took up
to 45% of some cores. Memory was touched once beforehand, and kept from the host. The lost packets were of up to 60,000 bytes.

## Five replicas, 3,000 clients, 2 GB

Replicas of 8 cores, and four client machines of 4, connected directly. The scenario is `machines`: six faults of 12 s, 10 s apart, after an unpaced load of the keys. A cell is the
**recovery** in seconds (until p99 is within twice its healthy value and stays so), then the p99 in ms from 5 s into the fault. Misses of the 5 s are in bold.

**The replicas were the five of seven machines with the best links**, by plain TCP beforehand: 153 to 226 MB/s. On five taken as they came, with links of 19 to 208 MB/s,
all writes [failed altogether](fan-out.md#on-separate-machines). The first four columns are on the same machines, at `a8d9cde`, and ran in this order. Spreading is `--link-mbit 1500`.

| | All writes, spread | Mixed, spread | All writes, not spread | All writes, spread, again | etcd 3.7.4, mixed, other machines |
|---|--:|--:|--:|--:|--:|
| Offered a second | 60,000 | 60,000 | 60,000 | 60,000 | **5,000** |
| Healthy p50, p99 | 20.8, 55 | 12.3, 27.5 | 12.9, 28.4 | 12.2, 23.0 | 7.2, 19.6 |
| Leader: 300 ms fsync | **8.5**, 291 | 0, 22 | **5.8**, 84 | 0.2, 27 | **never** |
| Leader: 5% of a CPU | 0.1, 32 | 0.2, 45 | **never**, 130 | 0.2, 23 | **never** |
| Leader: 10% loss | 0, 72 | 0, 26 | **8.9**, 132 | 0.1, 31 | **never** |
| Pair: fsync | **7.8**, 648 | 0.3, 55 | **7.4**, 350 | 0.7, 27 | **never** |
| Pair: CPU | **never**, 232 | 1.4, 40 | 3.1, 30 | 2.6, 30 | **never** |
| Pair: loss | **9.8**, 1,369 | 0.3, 58 | **never** | 0.2, 30 | **never** |
| Failed commands | 24,272 | 0 | 587,184 | 0 | 123,294 |
| Leases lost | | 0 | | | 1,144 |
| Changes of leader | 12 | 9 | 23 | 6 | not counted |
| MB/s out: leader, follower | 82, 34-58 | 34, 30-33 | 260, 10-17 | 57, 53-55 | 11 |
| Cores: leader, follower | 3.4, 2.8-3.0 | 3.5, 2.8-3.7 | 4.2, 3.0-3.2 | 4.0, 3.1-3.5 | 2.9, 2.0-2.4 |
| GiB resident | 3.6 | 3.5 | 3.5 | 3.6 | 1.3-1.9 |
| CPU from outside: busiest replica, client machines | 62%, up to 45% (mostly before the load) | 75%, 82-95% | 73%, 80-91% | 75%, 83-91% | not read |
| Most cores that a host took from a replica | **2.6** | 0.4 | 1.0 | 1.1 | |
| A plain TCP echo between replicas: time spent in round trips over 15 ms | **4.4%** | 0 | under 0.1% | 0.1% | |

**With spreading, the promise was met for all six faults in the mixed run, and in one of two runs of all writes.** The other met two, and stands as a miss. Its hosts were taking
over two cores from three replicas, and the echo stalled with them. Nothing was changed between the two. Without spreading, one of six was met.

The last two rows, the traffic and the cores are from the healthy start of each run. Cores and memory are from inside, and include the tunnel. From outside, every machine showed
about 64% of its memory, which is what was touched beforehand. etcd also kept abandoned leases too long, 69 times, as [expected](../docs/internals/testing.md#checks).
[Earlier builds](machines.md#before-spreading), on machines whose healthy p99 was half as long, and so with a tighter limit, met three of six with the mixed load. Mixed has not been run without spreading since.

## Three zones

Machines of the same size at `f8ae6d7`, two, two and one to a zone, at 60,000 mixed. The leader's fsync was slowed five times, to offer every replica the office.

| Round trip | Healthy p50, p99 | Changes of leader | Slowest recovery | Failed |
|---|--:|--:|--:|--:|
| 4 ms between zones | 13.1, 21.2 | 5, one for each fault | 0.2 s | 0 |
| The same, with one replica 30 ms away | 13.5, 22.3 | 5, one for each fault; never to the far one | 0.75 s | 0 |

## 40,000 clients

The scenario is `fleet`, at `e714ada`, with `--link-mbit 1500`: five replicas of 6 cores (again the best five of seven), 16 relays of 2, and **50 client machines** of 2. Each client has its own
connections, a 10 s lease and a watch. There are 60,000 commands a second on 2 GB, 12,000 of them renewals, and a watched key changes every 4 s. The keys were loaded unpaced, in about 11 s, and no follower needed a copy.

| | Target | Measured |
|---|--:|--:|
| Leases lost; commands failed | 0 | 0; 0 |
| Healthy p99 | 25 ms | **42 ms**: 29 to 37 in most seconds, and 51 to 68 in those with a change |
| The leader at 5% of a CPU | | recovery at once; p99 42 ms |
| A change reaches 99% | 250 ms | 91 ms at the median, 117 at worst |
| p99 after all reconnect at once | back in 10 s | 1.2 s; the worst second's was 825 ms |

**The p99 is a miss.** A plain TCP echo spent 12% of its time in round trips over 15 ms from client machines to relays, and 8% from relays to replicas, but next to none between replicas.
From outside, the busiest relays were at 95% of their cores, with their tunnels, and the median machine at 68%. So the relays' machines look like the limit, under our own load; larger ones were not tried.
From inside, a replica used 2.4 to 2.7 cores and 3.5 GiB, and a relay 1.1 to 1.4 cores and 0.3 GiB. The leader sent 41 MB/s.

[Earlier runs](machines.md#40000-clients-before-spreading) had eight relays, and client machines of one core. On 50 of those, leases were lost twice: a client that is out of CPU cannot renew.

## Cost against clients

All at 60,000 commands a second through eight relays of 3 cores, without spreading. The first two are at `8204898`, from 50 client machines, on 100 MB. The last is at `85d5593`, from 80.

| Clients | p50, p99 ms | Reach, ms | Cores: leader | Follower | Relay | A relay's MiB |
|--:|--:|--:|--:|--:|--:|--:|
| 3,000 | 9.0, 21 | 24 | 2.9 | 1.8-2.1 | 1.6 | 300 |
| 10,000 | 10.7, 35 | 69 | 2.6 | 1.6-2.0 | 1.5 | 300 |
| 40,000 | 10.9, 65 | 119 | 2.5 | 2.0-2.3 | 1.8 | 340 |

The leader's cost does not grow with the clients. A relay's is mostly packets: about 0.6 of its cores were the relay's own, and over half of that was system calls.

A replica that was starved for 12 s had its state again 2 to 5 s later, and 10 s later in the run with busy hosts.
