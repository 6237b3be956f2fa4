# Connection shards

**Problem.** Each protocol had one poller and one flusher. Near 70,000 commands a second, each of them and the loop used over 0.9 cores, and a lone replica did no more with eight cores than with four.

**Chosen.** `poll.Shards` gives each protocol a poller and a flusher for every four cores, four pairs at most, in replicas and relays. Connections are dealt in turn and never move.
Under eight cores there is one pair, as before. The two servers' flushers became one type. Shards do not yet admit calls or encode batches: they all feed one backlog.

## Measurements

A lone replica with its folder in memory; 600 connections making open-loop puts of 1 KB to 20,000 keys, for 2 to 4 s. The generator counts failures and checks no answers.
The host had 32 cores and a load of 45 to 100, so a run's cost rose and fell with the processor time that it could get. Runs alternated.

| `GOMAXPROCS=8` | One shard | Two |
|---|--:|--:|
| Cores at 30,000/s | 2.11, 2.19, 2.04 | 2.38, 2.60, 2.50 |
| Answered each second, of 120,000 offered | 71,000, 59,000, 47,000 | 76,000, 55,000, 56,000 |
| Cores there | 3.34, 3.28, 2.49 | 4.41, 4.19, 3.56 |

**A second shard costs 13 to 23% more processor time at a moderate rate, and by itself showed no clear gain at the top.** Our guess for the first is that each shard wakes for half as many packets.
The second fits the problem: one loop still did all the rest, and fills at the same rate. Shards can pay only once that is split.
If eight cores then do no more with two shards than with one, raise `coresPerShard`.

## Waking by the batch: not adopted

[The patch](data/shards-wake-by-batch.patch) has a poller that reads 16 different sockets in 2 ms stop listening for packets, and wake every 250 µs by a timer descriptor.
A plain sleep would not do: each packet would still wake the thread in the runtime's own poller. Clients that send again at once do not turn it on.

| Cores, one shard | By the packet | By the batch |
|---|--:|--:|
| 20,000/s | 1.25, 1.51, 1.34, 1.29 | 1.47, 1.77, 1.20, 1.31 |
| 30,000/s | 1.45, 1.70, 1.50 | 1.63, 1.80, 1.67 |
| The scheduler's share of that | 10%, 10%, 9% | 10%, 10%, 7% |

We expected a quarter less, and it was dearer in six pairs of seven. On a host so busy, threads wait for a core and packets gather anyway, so it may do better on a quiet one.
But the scheduler was only a tenth of the cost. The flusher was 30 to 33% and the poller 16 to 19%, and those need fewer packets, not fewer wakings.

## On a quiet machine

One relay with eleven cores served 15,000 workers and 50,000 commands a second, once each way. With two shards the renewals' p50 and p99 were 4.6 and 14 ms, on 3.4 cores.
With one they were 5.5 and 21 ms, on 2.9. So the shards stay. Waking by the batch [saved 9%](resting-workers.md#measurements), for a millisecond, and stays out.
One goroutine that both reads and writes for each shard has not been tried.
