# Naming who causes load

## The problem

An operator could see which replica was slow, but not which client caused the load, why a worker's keys had vanished, or who held a lock.
The answer must cost next to nothing on the consensus loop, which is the serial limit, and no client may be able to make it grow.

## Counting calls

Only the last two were built.

| Option | |
|---|---|
| Counters on each connection | They know no keys, and a relay's thousands of clients share one connection. |
| A table of heavy hitters for each of client, host, user, prefix and key | Five lookups and a parse for each call. The depth of a prefix must be chosen beforehand. |
| One call in N | It misses one huge scan a second among 100,000 puts, and sees nothing of a quiet cluster. |
| A priority sample of 256 a second, weighted by work | Beside 1,000 scans of 4 MiB a second, a key with 1,000 puts a second got 6 of 2,560 samples, and was put at 2,277. |
| The same, weighted by work plus the last second's mean | It gets 583 samples, and is put at 914. Chosen. |

The first run on real processes pointed to that flaw: the scanner had 98.8% of the work, and the hammerer 0.3%.
The loser is the winner with `meanWork` left at zero, and `TestAScannerLeavesSamplesForAHotKey` fails with it.

Replicas send their samples as they are. So one piece of code groups them for `top`, the console and the metrics, and merging replicas is appending.
Cost at the store had to be widened: a long read's slices are not rationed, so nothing had counted them.

## What it costs

The machine was shared, with a load average of about 80 on 32 cores during the last three rows.

| | |
|---|---|
| `BenchmarkRecord`, three runs each, at 1,000, 100,000 and 1,000,000 calls a second | 314 to 381, 16 to 17, and 11 ns a call. Nothing is allocated for a call, and 74 KB for each second. |
| A profile of one replica under 12,000 writers | 0.02 s of 4.92 s, which is two samples |
| `BenchmarkFleetExpiry`, five alternating runs | 3,006 to 4,162 ns a lease without the record of expiries, and 3,360 to 4,114 with it |
| `top` with 100,000 leases, and replicas on one core each | 0.18 s at rest, and 0.17 to 0.66 s while they refused calls for overload. With a frozen replica it waits out its timeout of 3 s. |

Noting an expiry is 13 to 16% of a mass expiry's profile. Most of that is the cache miss on the holder, which `Remove` used to take: together they rose by about 5% of the whole.

## Time to name each

`TestTopNamesAScannerAHammererAndAFrozenWorker` has three replicas, a relay, ten bystanders, and a worker process with a lease of 5 s, which is stopped by a signal.

| | Scanner | Hammerer | Frozen worker |
|---|---|---|---|
| One run, weighted by work alone | 0.64 s | 1.49 s | 6.22 s |
| Three runs with the race detector | 0.77 to 1.13 s | 1.86 to 3.67 s | 5.99 to 6.09 s |

The last is the TTL and a second of slack. A worker with a lease of 60 s cannot be named in 10 s, since a healthy one renews only every 20 s.

## Leases and locks

Expiries go into a ring in the store, which is neither hashed nor exported. Its times are the logged clock's, so they survive a replay of the log.
Locks are looked for only when somebody asks, in slices, by the form of their keys. An index would have cost every leased put something.
The search only finds names. Each queue is then one ordinary read, so it is of one revision.

## Who may see it

The first plan was to show keys on the console whenever authentication is off. But many clusters are guarded by client certificates or a firewall alone, with a metrics port
that is open more widely, and an upgrade would have exposed their keys. So certificates withhold them too, and they need a flag.
The second let a browser on loopback do without the flag. But a local proxy that rewrites `Host`, as nginx does by default, looks like one, so that exception was deleted.
The metrics have no names at all. A label for only the busiest one is bounded in each scrape, but not over time.

## Not done

Watches' events and logins do not pass the frontend, and are not counted. The console has no login, so with authentication on it only points to `top`.

## Details beyond the manual

- Keys are cut off at 128 bytes. Keys and names with spaces, control characters or invalid UTF-8 are quoted as in Go, in JSON too. No value is ever shown.
- Rates are estimates from 256 calls a second at each replica, and exact below that rate. One with 1% of the calls is typically off by a fifth, so ignore the smallest rows of a busy cluster.
- The rates leave out watches' events, logins, and calls that a relay or a full inbox turns away. Hedges count. Renewals that a relay has joined count as the relay's own.
- A lock is any set of keys `NAME/LEASE`, as etcd's clients write them, so a registry with such keys looks like one.
  A lock that is one leased key, as in Python's and Node's `etcd3`, shows only with `--lock KEY`, and has no queue.
- On an AMD EPYC, the rates take about 17 ns a call, and the stages about 45 ns, or 220 ns for a call that is traced (`go test ./internal/observe/... -bench 'Record|Trace'`). At full load, the stages [cost](stages-of-a-call.md#the-cost) up to about 3% of throughput.
- A busy process traces a sample of its calls: at least 64 a second, and about 1 in 100 at full load. It also traces every call that has an answer of 64 KiB, or is slow before its answer is written.
  In an overload, that is only about the slowest 500 a second. So the longest calls are all seen, and counts and quantiles are estimates.
- The kernel dates only a socket's newest bytes, to within 10 ms, and only on Linux. Earlier requests on that connection are dated by a guess, so after a pause `socket` and `took` [can be far too short](bugs/b1750-misleading-stages.md#open-b1752), and the call may not be logged. Believe `CPU WAIT` then.
