# What was measured, up to `db2dd87`

These figures were once in the README. They are from before the fixes of [the bugs](README.md#bugs), some of which have a cost in speed.

## The table

Five replicas on one 32-core machine, 3,000 clients, 60,000 commands a second on 2 GB, with every answer checked.
**The disks were in memory, with a simulated 1 ms sync.** With all five replicas on one real disk, the same code's p99 for all writes
was 5, 80, 244, 256, 403 and 1,034 ms in six runs. The load came from a separate generator and checker, which is not in this repository;
[the lab](../docs/internals/testing.md#the-lab) does the same job here.

The faults are a 300 ms fsync, 5% of a CPU and 10% packet loss. Recovery is the time until p99 is within twice its healthy value.

| Three runs of each, disks in memory | p99 when healthy | Slowest recovery | Worst p99 after a fault's first 5 s |
|---|--:|--:|--:|
| No fault: all writes; everyday traffic | 5.1 to 5.4; 4.1 to 5.0 ms | | |
| A slow follower | 5.4 to 9.0 ms | 0.1 s | 11.9 ms |
| A slow leader | 5.1 to 5.8 ms | 0.2 s | 12.1 ms |
| The leader and a follower | 4.4 to 4.8 ms | 0.8 s | 13.3 ms |
| A follower starved for a minute | 5.5 to 10.7 ms | 0 s | 5.6 ms |
| A follower rebuilt from nothing; then the leader paused and a follower killed | 5.0 to 5.8 ms | 0.1 s | 9.6 ms |
| Three slow disks | 4.1 to 6.5 ms | within 2 s of their healing | 739 ms |

No command failed. etcd 3.7.4, run once or twice on each at this load, failed 40% of the commands or more, or gave no result; two of its runs shared the machine with tests.
With etcd's own client at 15,000 a second, leaving a slow leader took up to 4 s (`1bff5e7`). With no fault, 120,000 writes a second had a p99 of 8, 10, 19 and 54 ms in four runs. Through one 15-minute run of 60,000 a second, no minute's p99 passed 12.1 ms.

The table is from commit `0e7de42`, on a virtual machine whose host was fairly quiet. Failover, routing and admission have been redesigned since, and have [runs of their own](who-leads.md#the-latest-runs). No command fails at peak load, and most faults are got over in 0.2 s. But **a busy host stalls for as long as before, or longer**, and a few faults missed the 5 s while the host took five cores or more. **The figures need a machine that really has its cores.** On a busier host, four of six runs with two replicas out missed the 5 s,
and one failed 1,851 commands (`9794db4`). Even on this host, one late second made two earlier commits miss it once each in a rebuild, and nothing was changed for that. On an overloaded host p99 was 100 ms or far worse, though no answer was wrong.
[journal/baseline.md](baseline.md#every-workload-three-times-on-the-final-code) has every run, and [sweep-cells.md](sweep-cells.md) has milder and harsher faults beside etcd.

## Limits that single runs showed

- With two replicas slow, 60,000 watch events a second [settled at two to three times the healthy p99](healthy-tail.md#watch-events-with-two-replicas-slow), though under 25 ms. Much of that was the measuring process's.
- Five replicas sharing one real disk [missed 25 ms in 5 runs of 6](busy-disk.md#fresh-blocks-cost-more-than-reused-ones), by up to a second, at 60,000 writes a second. Each writes over 100 MB/s: give it its own.
  After a long spell on a slow disk, a restart has more log to replay: with 6 GiB it took 12 s.
- On a host that was slow to supply memory, a restart took up to 25 s, and [two rolling restarts failed commands](baseline.md#the-long-run-restarts-and-higher-loads-on-the-final-code); one lost 39 leases.
  All three runs there with etcd's client failed commands and lost leases too. In the one that was watched, the clients' own process had stopped for 18 s.
- **On separate virtual machines, [faults missed the 5 s](machines-with-spreading.md) when the hosts were busy or the links poor.** 60,000 writes a second need `--link-mbit` there, which is not set by itself. With 40,000 clients p99 was 42 ms, against a target of 25.
- **A deep overload can cost leases.** Renewals have [room of their own](../docs/capacity.md#more-load-than-the-cluster-can-answer), but can come too late: with a fifth of the load answered, the leader lost three times and the clients short of CPU, [hundreds expired](audit.md#findings-of-the-fourth-round).
- At twice its capacity a cluster [answers about nine tenths](congestion.md#the-runs-for-the-record) of what it can at best, and less under CPU quotas. That needs this module's client. A bulk load or very noisy machines can replace the leader needlessly.
  Reads of hundreds of megabytes can still [raise other clients' p99](huge-reads.md) up to fourfold.
