# Workers in other languages

**Problem.** Only etcd's Go client could be [steered off a slow replica](stock-clients.md). Python and Node workers at a frozen replica lost their locks, as on etcd,
and had a p99 of 360 to 560 ms at a starved one. No page said what to do about it, and no test ran them under faults.

The ordinary answer is a relay beside the worker. This entry is about those who connect directly, and about how both ways are tested.

## A health service that fails on a verdict

| Option | Outcome |
|---|---|
| Bounce calls, as for the Go client | Not built. Python's client reports a bounce as an error, which breaks promise 8. |
| Fail the unnamed health service | Not built. Probes use it, and would restart a replica that is only slow. |
| gRPC's hedging | Not built. Python's gRPC has none, and a hedged write with no identity would run twice. |
| **A named service, `steadyhand.NotSlow`** | Kept. Only a client that asks is affected. |

It reads the stance that the server already has, so it adds no judgement and no constant. It fails in `Slow` and `Starved`, which need a majority's verdict, or at a relay the word that half are well.
Two stances that move Go clients do not fail it:

- `CutOff`, since every replica may be cut off at once. gRPC would then fail even serializable reads, which etcd serves.
- `Distant`, which a replica adopts with nobody's consent. For half a second it can add to two verdicts, and make a majority.

So whenever a quorum works, one of its members passes, and a client that lists every replica has somewhere to go.
A client that lists only slow ones does not: gRPC then fails its calls, and the server cannot tell that it has no other endpoint. That is the limit of promise 8 here, and the page says so in bold.

**A harm that reading found.** gRPC opens its health watch with no credentials, and uses no connection on which that is refused. With authentication on, each watch cost 19 KiB for its goroutine.
That exceeds the 8 KiB that a stranger's connection has to itself, so it came out of the share that all strangers have together, and that logins need. A large fleet would have filled it, at every replica alike.
A health watch is now a handler with no goroutine, and fits beside a login. `TestHealthWatchesNeedNoneOfTheRoomThatStrangersShare` gives that share one byte.

**Open streams stay, so the server ends watches.** gRPC moves only new calls. A connection that is told of a failure therefore has its open watches ended with `Unavailable`.
A watch that comes back stays, so a client with nowhere else does not loop. We chose not to end two other things:

- Calls in flight, including reads. They would have been answered, and these clients do not repeat them.
- Streams of renewals. A renewal at a starved replica took 460 to 590 ms in the slow log, against a lease of 10 s. Python's is a short stream, and ending it could fail a call.

**A wrong guess.** The first version spared connections that were `Proxied`, since a proxy's connection has other clients' watches. The unit test passed, and so did Node.
But `Proxied` means "not gRPC for Go", so Python's watches never moved. The lab showed it: three of the four Python workers finished their jobs in step with the CPU quota's 100 ms period.
So that run and the next show what ending watches gains by itself. Both were on a busy machine.

| 5% of a core on two replicas, seconds 2 to 12 of the fault | Jobs' p99 in each second |
|---|---|
| Python's calls move, and its watches stay | 285 to 1,490 ms |
| Its watches move too | 48 to 146 ms |

`TestADirectWorkersWatchLeavesAStarvedReplica` now runs the real clients.

## What each client needed

- **Python** (`etcd3` 0.12) takes one host, but passes it to gRPC, so `ipv4:A,B,C` gives it several. `healthCheckConfig` and keepalives do the rest. Its watches do not resume, so the worker lists and watches again.
- **Node's** gRPC has no `healthCheckConfig` at all. The worker watches the service itself, in ten lines, and keeps `etcd3` off a host through that library's `faultHandling`.
  It ignores the checks if all hosts fail them, which Python cannot. Two defaults of `etcd3` are turned off. It repeats a failed write unasked.
  And by its source it resumes a watch after the revision in the *created* response, so a second break during a catch-up would skip events.
- **Java.** jetcd is on Maven Central, which CI cannot reach, and neither Debian nor conda-forge has it. So its worker has been parsed by `javac`, and never compiled or run.
  The version of jetcd's source that we read has no way to give a service config, and gRPC for Java pings at most every 10 s. So the page offers it only a relay.

## Replicas that are cut off

A cut-off replica answers pings and passes the health check, so neither setting helps. With the leader and a follower partitioned for 18 s, four of eight direct workers lost their locks.
Python's two threads shared one round robin, and every renewal fell to a cut-off replica. Node's library waits a whole TTL before it gives up on a stream of renewals.

Each renewal now has a deadline of 2 s. Python's have a channel of their own, and Node avoids a host for 10 s after a failure. In the same scenario no lock was then lost, and the lab's test has this case.
The jobs still crawl: their p99 was 13 s, since two of Python's calls in five wait out their deadline. Only failing the check when cut off would mend that, and we keep to a minority.

With 20% of packets lost, direct workers left in 3 s. But after 10 s of that the verdict on one replica lapsed for 2.3 s, so they came back, and p99 rose to 2.3 s. The check is only as steady as the verdict.

## The scenarios

The lab does not instrument the workers. It writes jobs on a Poisson schedule, and times each until the worker prints that it is done. So the files that it runs are the page's, byte for byte.
At the end it checks that each lock's key is the one that the worker first made, and that no job is left.

A worker does one job at a time. In the first run, with a load average of 109 on 32 cores, 40 jobs a second were more than it could do. The healthy p99 was 7.3 s, and two faults "recovered" at once by comparison.
So the scenarios also limit the healthy p99, to 50 ms.

### Results

These are the built-in scenarios at `219d5ead`, with eight workers. Four runs at a time shared a 32-core virtual machine, with eight cores each. Its processors waited 27 and 62 s for their host, in the two rounds of 93 s.
Every run is listed. The healthy p99 of a job, which is two writes and an event, was 32 to 51 ms. Recovery is the time until p99 is within twice that.

| Scenario | Fault | Recovery, ms | Target |
|---|---|---|---|
| `workers` | two replicas frozen | 650, 1,050, 1,500 | 1,000: **missed twice** |
| | two starved | 250, 450, 500 | met |
| | two lossy | 200, 250, 350 | met |
| `workers-tier` | a middle relay frozen, twice a run | 1,000, 1,050, 1,050, 1,100, 1,150, 1,500 | 1,000: **missed five times** |
| | two replicas frozen, starved or lossy meanwhile | 0 to 200 | met |
| `workers-direct` | two frozen | 3,400, 3,550 | 5,000: met |
| | two starved | 650, 900 | met |

No lease or lock was lost, and none of 192,202 jobs was missed or repeated. Behind sidecars no call failed. Directly, 12 and 21 calls or streams did, and were repeated.
The run with a recovery of 1,500 ms at frozen replicas also missed the limit on the healthy p99, with 50.9 ms.

**A frozen middle relay** holds up the watches that are on it. Nobody gives a verdict on a relay, so the sidecar must find out by itself. These are single runs on a busy machine, at lighter loads:

| The sidecar | Jobs' p99 at each freeze |
|---|---|
| waits for 2.5 s of silence, as any relay does | 2,440 and 2,540 ms |
| pings the relay that has its watches, twice a second | 560 to 750 ms, in six freezes |
| also pings once, about 100 ms after the last event | 260 to 430 ms, in six freezes |

The table of recoveries is of the second design. The third recovered in 300 to 800 ms in its own run, and has not been run in the full scenario on a quiet machine. It costs one ping for each burst of events.

**Two frozen replicas** still stall a sidecar's jobs for 0.5 to 1.1 s, and the cause is not proven. We suspect the sidecars whose two connections both lead to those replicas, which is one in ten.
No notice can then name them, and a worker that is waiting on its watch makes no call that would dial a third. Its next renewal does.
Pinging replicas too would find that out, but would double what a change costs when a whole fleet watches it. A third connection would cost each replica half as many again. Neither was tried.
