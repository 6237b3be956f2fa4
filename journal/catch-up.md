# Catching up: what to send, and how fast

## The log, the changed keys, or the whole state

    go test ./internal/core/store -run '^$' -bench CatchUp -benchtime 1x

A tenth of full size: 200,000 keys of 1 KB, 6,000 writes a second and 26 MB of history. Single runs on a very busy machine, so the
bytes are exact, and the receiver's times are good only to a factor of several.

| Keys written | Away for | Log, MB (s) | Changed keys, MB (s) | Whole state, MB (s) |
|---|--:|--:|--:|--:|
| uniform | 1 s | 6.4 (0.03) | 6.4 (0.02) | 220 (0.8) |
| | 10 s | 64 (0.2) | 61 (0.06) | 238 (1.3) |
| | 1 min | 382 (5.3) | 199 (0.6) | 239 (0.7) |
| | 10 min | 3,816 (42) | 240 (1.4) | 240 (1.7) |
| Zipf 1.1 | 1 s | 6.4 (0.03) | 6.4 (0.004) | 220 (0.3) |
| | 10 s | 64 (0.2) | 35 (0.2) | 238 (0.1) |
| | 1 min | 382 (2.1) | 74 (0.06) | 239 (0.2) |
| | 10 min | 3,816 (39) | 191 (0.2) | 239 (0.2) |

The changed keys are never much more than either of the others, and the donor keeps nothing for them. The log is as small for the first
seconds, and the receiver goes on serving while it applies it. So: the log while it is in memory, then the changed keys, and everything only
for an empty disk or a forgotten deletion ([no longer that](churn.md)). The benchmark flatters the changed keys a little: a replica asks from its last checkpoint, not from where it stopped.

## A fixed window filled the link with waste

On five machines, a replica took 38 s to copy 740 MB, while its network counters showed 120 to 177 MB/s coming in, nearly 5 GB. The first guess was the donor's pacer.
But each fetch asked for 8 MiB, and a donor sends all of one that has been given up. That delayed the next donor's first piece past its timeout, and so on.
The simulator shows it too, with 20 MB/s of bandwidth and a 150 ms hiccup twice a second (`TestACopyOverANarrowLinkWastesLittle`):

| Window | Sent for 30 MB of state | Time |
|---|--:|--:|
| fixed | 114 MB | 7.9 s |
| doubling, and starting again from one piece | 51 MB | 3.7 s |
| **the same, up to what arrives in about 40 ms** | 35 MB | 2.5 s |

In the last two, a stale piece also puts off the timeout. It has not been run again on separate machines.

## At full size

One machine, four cores a replica, 3,000 clients, 60,000 writes of 1 KB a second on 2 GB; single runs just after that change.

| `lab run ... --cores-per-replica 4` | Healthy p99 | Settled p99 | Recovery | Failed | 2 GB rebuilt in | Received for each offered |
|---|--:|--:|--:|--:|--:|--:|
| `two-rebuild --duration 60s` | 5.3 ms | 5.3 ms | 50 ms | 0 | 14 s, both | 1.000 |
| `worst-case` | 5.2 ms | 5.3 ms | 50 ms | 0 | 14 s | 1.007 while the leader was slow |

## A laggard for ten minutes

`lab run laggard --cores-per-replica 4` at `1bff5e7`, once: 60,000 writes a second on 2 GB, with a follower at 2% of a core for 600 s. Nothing failed, the leader
did not change, and p99 was 5.8 ms against a healthy 5.2. It was over 25 ms for 4.3 s in all; the generator still collects its garbage in so long a run, and was not told apart.

| | Memory, MiB | Disk, MiB |
|---|---|---|
| The leader | 3,639 to 3,640 throughout | a level saw, with peaks of 9,146 to 9,227 |
| The other three | 3,606 to 3,614; 3,696 once the catch-up ran | the same, with peaks of 8,300 to 8,900 |
| The laggard | 3,486 to 3,671; 3,841 while catching up | **creeping**, from 3,986 to 5,630, then 9,264 while catching up |

The laggard's own disk takes the trickle of a copy that cannot finish. That stayed below the others' peaks, and starts again at four times the state.

Again at `f67bb53`: nothing failed, the leader stayed, and p99 was 6.4 ms against 6.9. The leader's memory rose from 3,722 to 3,962 MiB in the first three minutes, [as it does with no laggard](baseline.md#fifteen-minutes), and
then lay flat. The other healthy replicas' stayed within 3,662 and 3,737, and the laggard's own disk crept from 3,866 to 4,812.

### An earlier, smaller run

The machine could not spare the full rate for that long. A follower ran for 10 ms in every 500, and 1,500 writes of 4 KB a second were offered on 200 MB. All
processes were short of CPU, and 1,191 a second were answered, so latency means nothing here. There was no violation.

| | After 1 minute | Most afterwards | Shape |
|---|--:|--:|---|
| Memory, the other four | 1,269 to 1,403 MiB | 1,446 MiB | flat |
| Memory, the laggard | 1,281 MiB | 1,325 MiB | flat |
| Disk, the other four | about 750 MiB | 1,877 MiB | a level saw |
| Disk, the laggard | 856 MiB | **5,887 MiB** | **rising throughout** |

The laggard kept up with the log, but its own checkpoint did not, so both grew. That ends at `overdueFactor` times `MaxLogBytes` of log, 4 GiB, which this run did not quite
reach. It is bounded, but not flat. A lower limit for small states would also stop a whole cluster sooner when its checkpoints stall, so it stays.
Reading the code for this showed that a *copy* which never gains had no bound at all. It now starts again at four times the state.

Two earlier attempts were starved harder still, and answered under half of what was offered, or were stopped. Memory stayed under 1.6 GiB in those too.
