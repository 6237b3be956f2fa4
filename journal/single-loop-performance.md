# The performance of the single loop

These figures were in the manual until [the store got a loop of its own](state-loop.md). [The plots' data](data/single-loop-performance.csv) names the commits that were measured.

Every run is a [lab](../docs/internals/testing.md#the-lab) run on one machine, with every answer checked; one that breaks a promise gives no
point. The traffic is the worst kind: all 1 KB writes, on Zipf-skewed keys, from clients that do not wait for one answer
before the next command is due. Each replica has four cores, and a disk in memory whose sync takes 1 ms. Each run is a
mark, and the lines join the medians.

**Each point is one run**, on a virtual machine, and the same run can differ by half on another day. Today's code and the baseline are level here, but for 1.5 to 2 ms in the baseline's favour at 90,000 and 120,000
a second. In [three alternating rounds](baseline.md#against-the-baseline-and-etcd-at-ec6337b) with another generator it was the other way round:

| p99 in ms, on 2 GB | Now | Baseline | etcd 3.7.4 |
|---|--:|--:|--:|
| 60,000 writes a second | 7.4 to 7.9 | 7.3 to 8.3 | failed over half of them |
| 60,000 mixed commands | 6.0 to 7.8 | 5.9 to 6.3 | not run |
| 120,000 writes | 10.0 to 13.1 | 13.8 to 17.1 | not run |
| 30,000 mixed, with etcd's own client | 6.5 to 6.7 | 20.3 to 20.5 | 371 to 389 |

Those are of `ec6337b`. [The final code](baseline.md#every-workload-three-times-on-the-final-code), on a quicker machine, is again level with the baseline at 60,000 a second. Its [runs at the higher loads](baseline.md#the-long-run-restarts-and-higher-loads-on-the-final-code) were mostly on a host that was slow to supply memory. There 120,000 writes had a p99 of up to 54 ms, and every run with etcd's client failed commands and lost leases, as did the baseline's, until the generator was made to keep its memory.
The plots have not been measured again.

## Latency against load

Five replicas, 2 GB and 3,000 clients. One cluster goes through the rates in rising order, and each is measured for six
seconds. That is shorter than the time between checkpoints, so some points include one and some do not. A point at
1,000 ms is that slow or slower, or more than 1% of its commands failed. etcd is driven by its own client. The
baseline, the first complete version, is driven by today's.

## Cores

The same runs, for as long as 90% of the load was answered. Batches leave at fixed intervals, so the cost of each command falls as the load
rises. The clients' share includes the lab's own work: making values, and recording every answer.

## Growth

All at 60,000 writes a second, measured for 20 s. Unless it is what varies, there are 0.2 GB and 3,000 clients.

**With the state.** Three replicas, since five copies of 8 GB and their disks do not fit in the machine's memory.

**With clients.** Five replicas. One process holds all the clients, and its descriptors allow no more than these.

**With replicas.** Three cores each, so that seven leave enough for the clients. That is one too few for a flat tail: five have a p99 of 12 ms here, and 7 with four cores.

## Long runs and restarts

    sudo steadyhand lab run long-writes --cores-per-replica 4       # p99, memory and disk for each of 15 minutes
    sudo steadyhand lab run rolling-restart --cores-per-replica 4   # fails if any command does

In [the long run](baseline.md#the-long-run-restarts-and-higher-loads-on-the-final-code), at `0e7de42` and with its disks in memory, every minute's p99 was 5.6 to 12.1 ms, and memory and disk lay flat from the second minute.
In two rolling restarts no command failed, and a replica served again in 2.8 to 8.8 s. **Two more failed commands**, after the host had become slow to supply memory, and there a replica took up to 25 s. With 2 GB it loads its folder in 2 to 6 s, and under 60,000 writes a second needs up to 3 s more to catch up
([restart.md](restart.md)). The journal also has the designs that were built and lost:
[a gRPC stream](native-client.md#against-a-grpc-stream), [Pebble](store-layout.md#against-pebble) and
[whole checkpoints](checkpoint-chain.md#whole-or-incremental).

## TLS and authentication

    sudo steadyhand lab run slow-leader --rate 60000 --clients 3000 --keys 2000000 --cores-per-replica 4 [--secure]

`--secure` is mutual TLS on every connection, and a token with every command, of a user limited to one prefix. The traffic is the lab's
usual mix, with values of 256 bytes, so the cipher has less to do than in the plots above. These are single runs of `49532d1`, on a machine that
had other work at idle priority. **One of two secure runs collapsed**, and is described below the table. In the two runs shown no command
failed, and in all three no answer was wrong.

| | Plain | Secure |
|---|---|---|
| Healthy p50 / p99, ms | 3.0 / 8.4 | 3.4 / 9.9 |
| Cores for each replica, on average | 1.42 | 1.69 |
| Recovery from a slow disk, CPU, network on the leader, ms | 0, 100, 100 | 0, 50, 0 |
| p99 for the rest of each fault, ms | 5.7, 5.9, 7.7 | 16.5, 9.9, 11.5 |
| p99 of the whole run, ms | 9.5 | 138 |
| Time with p99 above 25 ms, s | 1.0 | 4.1 |

The secure run's worst moments came two seconds after a fault had *ended*: twice, p99 reached 300 ms. The first followed the end of a
checkpoint on the leader, which holds up the loop in both runs. The second came as a replica returned, and its cause was not found. One run cannot say how much of that is TLS
([security.md](security.md)).

The second secure run, of the same binary, answered 33,000 a second, failed 1.6 million commands and lost 10,758 leases. Its p99 was over a second before the first
fault. The load generator fell behind, once for eleven seconds, while the replicas used 1.1 cores each; 98% of the failed commands were never sent. The machine's
load average was about 80. That points at the clients' process, which can tip over without TLS too, but TLS adds to its work, and no plain run was made under
the same conditions. On a quiet machine, a third at `7ea4d49` failed nothing, with a healthy p99 of 7.3 ms and recoveries of 200, 50 and 2,100 ms.
