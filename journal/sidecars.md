# A relay beside each worker

**Problem.** Python and Node workers lose their locks at a frozen replica, and through a shared relay they lose them if that freezes. A relay on the worker's own machine fails only with the worker.
A relay could already listen on a Unix socket. But it was built to be one of a few, and beside one resting worker it took 1.7 to 1.9% of a core and 22 to 25 MiB, against aims of 0.5% and 25 MiB.
It also behaved wrongly there:

- It held a connection to every endpoint, and reported to each twice a second. Replicas list 1,024 relays, and `status` fails for each that is silent.
- A dead machine looked like a frozen relay, so its locks would have been freed 5 s late.
- It refused calls while it had no link, and shed its clients when starved, though they had nowhere else.

**Choice: a flag, which makes the relay an ordinary client upstream.** To infer that from a loopback address would have changed every existing relay on loopback, and missed a DaemonSet.

## Beside the worker

Each step is one run on a busy machine, which doubles these figures. The worker has one watch, and renews a lease every 3.3 s.

| Step | Share of a core | Switches a second | Own memory |
|---|--:|--:|--:|
| Before | 3.9% | 571 | 21 MiB |
| The jobs that watch for starvation stay asleep, no reports, two links, the runtime's own collector; 8 processors | 0.71% | 98 | 7.0 MiB |
| 2 processors | 0.60% | 89 | 5.7 MiB |
| 1 processor | 0.50% | 65 | 7.8 MiB |
| A tick of 500 ms at rest, and not 100 | 0.29 to 0.32% | 34 to 42 | 5.3 to 6.8 MiB |

Each renewal had woken three jobs, at up to 50 Hz, for 2 s. Of the memory, 12 MiB were huge pages that were touched in advance.

On a quiet machine, at `9b56d558`, three runs of `BenchmarkBesideAWorker`:

| | Core at rest | Own MiB | Program's MiB | Added, median | Added, p99 |
|---|---|---|---|---|---|
| Sidecar | 0.20, 0.17, 0.17% | 10.1, 10.1, 10.0 | 28 | 278, 268, 241 µs | 497, 511, 467 µs |
| Without the flag | 1.9, 1.7, 1.7% | 24.7, 21.5, 23.0 | 28 | 359, 308, 328 µs | 390, 368, 199 µs |

**Two misses.** The resident size is 38 MiB, since the kernel maps 28 MiB of the program's file, even from a cold cache. Unmapping those pages after the start would lower the figure and free nothing, so it was not done.
In a control group of 25 MiB, on a host that reads 8 MiB ahead, a sidecar made 11,499 major faults, and 1,800 calls through it did not end within a minute.
And p99 gains 0.5 ms, where the aim was 0.3. That is worse than without the flag. Collections of a small heap on one processor are the suspect, which was not checked.

## Upstream

`BenchmarkUpstreamOfWorkers` adds resting workers in two halves, and reports what each of the second half costs all five replicas, or all four relays of a tier. Each row is one run, under a load average of 50 to 140, which inflates CPU time.

| Workers | Their relays | Upstream | Connections each | CPU for each, in µs a second | Cores in all |
|--:|---|---|--:|--:|--:|
| 2,000 | full | replicas | 5 | 866 | |
| 2,000 | sidecars | replicas | 2.0 | 624 | |
| 5,000 | sidecars | replicas | 2.0 | 149 | 3.1 |
| 2,000 | full | tier | 4 | 395 | |
| 2,000 | sidecars | tier | 2.0 | 485 | |
| 5,000 | sidecars | tier | 2.6 | 329 | 1.8 |

The cost of a further worker falls as the servers batch more. Memory grew by 34 to 220 KiB for each, garbage included.
In front of a tier a sidecar saves connections, and these runs show no saving of CPU. It still pings one relay twice a second, gets two notices a second, and probes its watch every 2 s.
At 329 µs, 40,000 sidecars would take 13 cores of a tier, where workers that connect to it directly take one. That is extrapolated: 8,000 ran the benchmark out of descriptors, and found [B2010](bugs/b2010-stranded-sidecar-panics.md).
With 3,000 full relays, six renewals were refused, and that run gave no figure. The next saving would be to let the answer to a ping count as that second's notice.

## Chains

`TestWorkersNoticeNoFaultOfAMiddleRelay` strikes two of three middle relays, so that some sidecars lose both links. Its workers repeat nothing. No call failed in it for a relay's fault, but it and the lab found three things.

| Finding | Cause | Cure |
|---|---|---|
| A quiet watch stalled for 2.5 s at a frozen middle relay. | Nobody gives a verdict on a relay. | A sidecar pings the one relay that has its watches at each tick, and moves them after its patience. Faster notices would cost every client, and a verdict from the replicas would take two more hops. |
| Some writes waited for 2.5 s: 21 of 120 workers in one set of runs. | A noisy host had used up the hedges. Only an overloaded client then asked by ping. | `routing.Config.AsksByPing`. In a model of 600 such freezes, the 90th percentile of the longest wait fell from 2.1 s to 0.25, and the 99th only from 2.5 to 2.2. |
| Streams ended if their JWT had expired. | [B1404](bugs/b1404-outer-relay-not-known-again.md) | Receipts are handed on. |

Asking by ping should be the rule for every client, which would delete a condition. With that, one seed of the expected failure B1915 passed, and the rest of the scenarios were not run to their end. So it is on only for relays.

One run also had a write time out in the middle of a freeze, and 48 further runs of that fault alone did not. The test closed a killed relay twice, and the second time closed a raw descriptor that another test in the process may have held.
That fits all that was seen, and is fixed, but was not proven to be the cause.

`wholenode -sidecar` puts one client behind a sidecar and the two relays. Seeds 17 to 40 passed. In an earlier run, seed 16 hung on a mutex in `datadir`, outside the relay. CI does not give that flag.

## Stock clients through two relays

The referee's `slow-leader -stock-client -rate 15000 -relays 2`, three runs at `9b56d558` on a quiet machine. All were clean. These relays are not sidecars.

| Run | Healthy p99 | Recovery from a slow disk | from starvation | from loss | Worst 100 ms |
|---|--:|--:|--:|--:|--:|
| 1 | 10.6 ms | 0 | 50 ms | 50 ms | 36 ms |
| 2 | 9.2 ms | 0 | 50 ms | 100 ms | 48 ms |
| 3 | 9.8 ms | 0 | 50 ms | 50 ms | 39 ms |

An earlier run, at low priority under a load average of 50 to 100, failed no call either, but its healthy p99 was 290 ms and no fault recovered by the measure.
