# Data for etcd's alerts and dashboard

etcd's mixin, as of December 2026, queries nine series that Steadyhand lacked: three of gRPC calls, two of clients' bytes, three of peers' traffic, and the database file's commits.
So much of its dashboard was empty, and its alerts on failed and slow calls could never fire. Eight are now served. The ninth has no meaning here.

## Choices

| Question | Chosen | Considered, and not built |
|---|---|---|
| Where calls are counted | In `h2`, where every call begins and ends. JSON and gRPC over HTTP/1.1 go uncounted. | In the loop's figures, which know neither gRPC's codes nor its streams. |
| The counters | Atomic, in twelve stripes by connection, so that shards share no cache line. | Prometheus's own, which all shards would share. A mutex, which the state loop might wait for. |
| Which calls are timed | Those for keys and leases, always. | Every unary call: a wait for a lock, or a login's bcrypt, would fire a critical alert. etcd's `--metrics extensive`, to save two readings of the clock. |
| A healthy replica's trial bounce | The code `Trial`. | `Unavailable`, as on the wire. In the run below that was 36,234 of 65,601 transactions, and the critical alert fires at 5%. |
| Relays | They serve the gRPC series too. | Replicas only, which see no gRPC from a relay's clients. |

Counting a timed call takes 127 ns and no allocation (`callstats.BenchmarkCall`, on a machine at a load of about 70). It had 0.75% of the samples of `etcdapi.BenchmarkPut`, which includes the client. No cluster was timed with and without it.

## The check

Three replicas and a relay served kube-apiserver and its controller manager, and 230 of etcd's Go clients that took locks and reconnected every minute or so. Prometheus ran the mixin's 15 rules and ours.
In 20 minutes none was even pending. Data came for 16 of the dashboard's 17 queries, and for 18 of the 19 in its form for Grafana 7. The one left is the database file's. Grafana itself was not run.

**B821.** Then a replica was emptied and kept from rejoining, and `etcdExcessiveDatabaseGrowth` became pending for it: its quota read 0. That series is now absent until the quota is known.
`etcdMembersDown` stayed quiet, because its expression ignores failed sends while the job's `up` has a value. `etcdNoLeader` and `SteadyhandReplicaSilent` saw the fault.

The API server's data had come from etcd 3.4.16 by an import, and an object's resource version was unchanged. At the end a backup was restored under the running API server.
Its 61 watches ended as compacted, and 20 s later its cache no longer had an object that was newer than the backup.
