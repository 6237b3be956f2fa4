# Zones and peak traffic, at full size

Five replicas of four cores, on an otherwise idle virtual machine with 32 (AMD EPYC, Linux 6.18), whose host has other tenants. The referee ran its workloads unshortened, and every run is here. Times are in ms.
No run had a wrong answer, a crash, a lost lease, a stuck lock or a watcher left behind, so a run is *clean* if no command failed. A p99 of "failures" means that over 1% did.

*Steal* is the seconds that the machine's cores, all together, waited for the host's (`vcpu_wait_s`), the referee's build and preload included. *Stopped* is the referee's `machine_stopped`.

| Workload | Aim | Met in |
|---|---|---|
| `writes -rtt 2ms -link-mbit 1000` | clean | 2 of 3 |
| `two-slow -rtt 2ms -link-mbit 2000` | clean, recovery within 1,000 | 2 of 3 |
| `two-slow -rate 150000 -clients 1000` | clean, recovery within 5,000 | 2 of 3 |
| `writes -rate 180000 -clients 300` | clean, p99 within 25 | **0 of 3** |
| `writes` | no worse than `e153f93` | **0 of 3** |

## Fixed limits, at `6e991ed3`

The four workloads ran in turn, three times. Steal was measured over two at a time: the two with `-rtt`, and the two with `-rate`.

`writes` has no fault, so its healthy figures are those of the whole run.

| `writes` with | Run | Steal | Stopped | Answered each second | Failed | p50 | p99 | Changes of leader | Replicas' cores | Clients' cores |
|---|---|---|---|---|---|---|---|---|---|---|
| `-rtt 2ms -link-mbit 1000` | 1 | 442.1 | 400 | 56,229 | **148,441** | 26.85 | failures | 1 | 1.98, 1.97, 2.10, 1.79, 2.11 | 4.37 |
| | 2 | 6.4 | 0 | 59,940 | 0 | 11.84 | 17.54 | 0 | 1.81, 1.83, 2.07, 1.82, 1.81 | 4.00 |
| | 3 | 7.2 | 0 | 59,940 | 0 | 12.34 | 18.28 | 0 | 1.83, 1.83, 2.08, 1.84, 1.82 | 4.07 |
| `-rate 180000 -clients 300` | 1 | 419.5 | 1,200 | 128,221 | **2,068,916** | 1,397 | failures | 0 | 2.54, 2.62, 2.64, 2.55, 2.45 | 8.89 |
| | 2 | 2.0 | 0 | 179,944 | 0 | 9.74 | **78.37** | 0 | 3.10, 3.07, 3.17, 3.05, 3.10 | 10.31 |
| | 3 | 3.2 | 0 | 179,944 | 0 | 9.95 | **82.79** | 0 | 3.11, 2.94, 3.19, 3.09, 3.10 | 10.20 |

`two-slow` has three pairs of faults: slow syncs on the leader and a follower; a starved leader and a lossy follower; a lossy leader and a starved follower.
Recoveries are in that order, with one figure where a pair's two agree. `own_recovery` equalled `recovery` throughout, and each run had three changes of leader.

| `two-slow` with | Run | Steal | Stopped | Answered each second | Failed | Healthy p50 | Healthy p99 | p99 | Recoveries | Replicas' cores | Clients' cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `-rtt 2ms -link-mbit 2000` | 1 | 442.1 | 0 | 60,016 | 0 | 11.29 | 54.44 | 683.72 | 0; **never**; **2,500** | 1.77, 1.49, 1.62, 1.55, 1.68 | 4.63 |
| | 2 | 6.4 | 0 | 60,016 | 0 | 11.38 | 22.95 | 92.02 | 0; 550; 600 | 1.86, 1.52, 1.67, 1.64, 1.68 | 4.39 |
| | 3 | 7.2 | 0 | 60,016 | 0 | 11.09 | 22.95 | 165.54 | 0; 550; 950 | 1.86, 1.54, 1.71, 1.60, 1.59 | 4.55 |
| `-rate 150000 -clients 1000` | 1 | 419.5 | 200 | 149,945 | **7,412** | 9.10 | 39.47 | 446.58 | 0; **10,950 and never**; 4,750 | 2.38, 2.33, 2.91, 2.29, 2.55 | 10.70 |
| | 2 | 2.0 | 0 | 150,032 | 0 | 5.26 | 13.13 | 126.99 | 0; 150; 4,900 | 2.91, 2.38, 2.50, 2.41, 2.63 | 9.94 |
| | 3 | 3.2 | 0 | 150,032 | 0 | 5.29 | 13.02 | 103.72 | 0; 100; 4,800 | 2.50, 2.41, 2.93, 2.45, 2.61 | 9.91 |

With `-rtt 2ms` the real round trip (`ping_p50`) was 3.1 to 4.0.

## 60,000 writes a second, beside `e153f93`

Plain `writes`, in the order run, on another machine of the same kind. Each run was clean and answered 59,940 a second, with no change of leader and no time stopped.

| Commit | Steal | p50 | p99 | Replicas' cores | Their sum | Clients' cores |
|---|---|---|---|---|---|---|
| `e153f93` | 20.8 | 4.74 | 10.24 | 2.65, 2.07, 2.02, 1.97, 2.05 | 10.76 | 5.66 |
| `39faef61` | 4.5 | 5.67 | 14.27 | 2.57, 2.56, 2.75, 2.55, 2.57 | 13.00 | 5.44 |
| `e153f93` | 3.5 | 4.48 | 7.56 | 1.81, 1.76, 2.54, 1.80, 1.78 | 9.69 | 5.39 |
| `39faef61` | 4.1 | 4.84 | 9.07 | 2.43, 2.41, 2.63, 2.42, 2.42 | 12.31 | 5.38 |
| `e153f93` | 3.6 | 4.47 | 7.50 | 1.83, 1.77, 2.52, 1.80, 1.78 | 9.70 | 5.42 |
| `39faef61` | 2.3 | 4.76 | 8.82 | 2.37, 2.40, 2.63, 2.45, 2.38 | 12.23 | 5.30 |

Plain `two-slow` was to be compared in the same way, but there was no time for it.

## What is open

No profile was taken, so none of these has a known cause.

- **Plain `writes` got worse in every pair.** The median p99 rose from 7.56 to 9.07, and the replicas' cores by 27%, where the target was a third fewer. The busiest replica hardly changed; the other four went from 1.8 cores to 2.4.
  The two commits' ranges overlap for p99, but not for p50 or cores.
- **At 180,000 writes a second the p99 is about 80 on a quiet host,** with no change of leader. The clean runs of [`a7af471`](staged-core-measured.md) had 44 and 20, though not in turn with these. The clients used 10 of their 12 cores in both.
- **Every failed command and missed recovery came with over 400 s of steal.** That suggests a cause and does not prove one: those were also the machine's first runs. They count as misses.
- **Recovery from a lossy leader and a starved follower has little room:** up to 950 of 1,000 across zones, and 4,900 of 5,000 at peak. No run of `two-slow` came near the target p99 of 25.
