# Showing operators the cluster

**Problem.** The console and `status` must describe every replica, the slow one above all, without waiting for it,
with TLS and passwords on, and without costing the loop anything.

## Where the figures come from

Only the last of these was built. The others were reasoned about.

- *The page asks each replica.* It would need every metrics port to be reachable from the browser, and would know least
  about the one that matters.
- *Add them to the reports* that go every 5 ms. That makes the hottest peer message larger, for figures that people read
  a few times a second.
- *A message of its own, four times a second, sent and received outside the loop.* The loop copies its counters into a
  snapshot, and a goroutine does the rest. The simulator and the detector never see it.

Histograms are plain arrays that the loop owns, so there are no atomics; adding takes 12 ns. Prometheus' client only
formats a snapshot when scraped. Linking it allocates 200 KB at start, once, and its registry is not made until the
first scrape. A scrape is 37 KB and took 2 ms at the median under full load. Ten buckets a decade were too few: a
51 ms link read as 64 ms beside a sentence that said 51. There are now twenty.

## Naming the fault

The lab slowed a leader and a follower in turn with a 300 ms fsync, 5% of a CPU and 10% loss, for 6 s each, at 3,000
commands a second. `status --watch` and all five consoles' data were read ten times a second.

| | Right replica and resource after | Cleared after healing |
|---|--:|--:|
| `status` | 0.14 to 0.24 s | 2.2 to 2.3 s |
| consoles, disk and CPU | 0.13 to 0.49 s | 2.2 to 2.5 s |
| consoles, loss | 0.18 to 1.74 s | 2.3 to 2.5 s |

Once, under loss, the verdict said `cpu` for over a second before it settled on `network`. A lossy replica's own console
answers only about once a second. Nobody else was accused in 6,388 looks, the first 20 s of which had no fault. An earlier
run, in which the script lost what `status` said, gave 0.22 to 1.21 s for the consoles.

That holds only on a machine that has its cores. With the demo squeezed onto a few busy ones, replicas really did stall
in turn, and verdicts came and went every second. The browser test failed there once, waiting for "All is well". With two cores to
itself, the whole suite passed unchanged, in 76 s.

## Does watching move p99?

Four runs at 60,000 commands a second, 3,000 clients and 2 GB, with no fault. The watchers were a Chromium with all five
consoles open, `status --watch`, and a scrape of every replica each second. They had two cores of the same machine, and were
frozen for every other 10 s, in opposite phase in alternate runs. The first two runs are from just after `6ac01fd`, and the last two from just before `005c800`.

| Run | Median of each second's p99, watched | Unwatched | Seconds over 25 ms, watched | Unwatched |
|---|--:|--:|--:|--:|
| 1 | 4.6 ms | 4.2 ms | 6 of 40 | 3 of 47 |
| 2 | 5.3 ms | 4.5 ms | 9 of 47 | 3 of 40 |
| 3 | 4.5 ms | 5.1 ms | 5 of 40 | 7 of 47 |
| 4 | 6.1 ms | 4.9 ms | 11 of 47 | 8 of 40 |

**This does not settle it.** Watched seconds were about 0.5 ms worse on average, and better in one run of four. The machine
was shared with other work, and every run had stalls of 100 ms or more, with 3 to 6 leader changes, in both kinds of window. Many came
about 16 s apart, at the same seconds in every run, whichever were watched. Their cause was not found. Nor was the browser's
own load on the machine told apart from the cost of answering it. 
They turned out to be [the ends of checkpoints, and the generator's collections](healthy-tail.md). With most of that removed and the machine
otherwise idle, two runs of 60 s just after `80109b2` gave medians of **4.15 and 4.2 ms watched, 4.3 and 4.25 unwatched**. Two of 57 watched seconds were over 25 ms, and three of 57
unwatched. Two runs just before those, with the collections still in and two cores fewer for the generator, gave 9.75 against 7.0, and 6.2 against 5.75.

## The demo's faults

They must work without root, and must not be in `serve`. The lab's seccomp listener needs a recent Linux, so the demo's
replicas run under a hidden subcommand that wraps their data folder. The CPU and network faults are done from outside, by signals
and a relay. The relay delays only what peers send, not clients.

## The README's plot

One run each, the first that was made, from just after `6ac01fd`, with four cores a replica. etcd also broke the lab's lease check in its run,
losing keys whose leases had been renewed in time; the cause was not looked into. Steadyhand took 850 MiB a replica and etcd under 250,
most likely because Steadyhand lets 640 MiB of garbage gather between collections.

An alert's unit test caught that averaging the replicas' opinions over an hour let a single cut-off replica raise
`SteadyhandReplicaOftenSlow`. It takes the median now.

## Details beyond the manual

- Each replica sends the others a summary of its last second, four times a second, over the connections that they already have. But for its tables of clients, a page is served from those, and so asks nothing of a slow replica, or of any replica's loop.
- The queues are those of [the architecture](../docs/internals/queues.md), sampled, so a brief spike can be missed. Those named `connection_` give the fullest native connection, and `grpc_watch_unsent` the fullest stream, from 16 KiB. Not exported are gRPC's own windows, one stream's renewals, watchers and control responses, the probes, spare log segments, what is read ahead at a start, and the queues inside clients.
- The console asks the other members at their client URLs, once a second while a browser is looking, for its tables of clients.
