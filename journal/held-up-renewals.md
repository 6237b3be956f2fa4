# Renewals that are held up where expiry cannot see them

Three doubts about promise 6 were looked into. None showed a bug.

## A relay that runs, but gets no renewal through (K31)

Five real replicas and a relay had one lease of 2 s, renewed 0.66 s after each answer.

| Fault between the relay and the replicas | Runs | The lease |
|---|---|---|
| All requests are dropped for 3 s, or all replies | 1 each | lasted |
| All requests to followers are dropped for 8 s, so the leader still hears pings | 5 | lasted |
| Every connection is reset at both ends, and refused for 3 s | 1 | expired |

Pings and renewals share a connection, and a relay may have 4,096 sets unanswered on each. So a relay that gets nothing through is silent too, and its leases are reprieved.
In the last row the replicas see just what they see when a relay is killed. Promise 6 gives those leases no gain, since their holders may be dead. So no rule can spare the one without keeping the other late. Such a relay is cut off, and its clients need another endpoint.

## A client at `--max-concurrent-streams` (K31)

A stream of renewals that is open is not affected. A new one waits in the client, behind the calls that came before it. HTTP/2 has one limit for all calls, and the server sees nothing of those that wait.
So it could let that stream through only by admitting them all, which is to ignore the flag. The operator chooses that limit by name, and etcd's does the same. This was reasoned, and not staged anew: [B219](bugs/b219-renewals-behind-calls.md) has a real run.

## Abandoned leases that outlived a checker's allowance

[Three records of six](check-of-restarts-disks-and-logins.md) each had one lease that lasted 2.6 to 3.0 s beyond its TTL and the outages. That checker allowed 2.5 s, of which every lease has one.

Two of those seeds were run again, with a build that logged each tick's lag and its reason. Neither had a late lease. But after outages the lag often stayed at 0.8 to 3.8 s, for 2.2 to 2.8 s in which writes were being committed.
The reasons were those that promise 6 states: a long tick, and renewals that had waited. A lease that runs out then ends up to 3.5 s after its TTL, which covers all three. That these three had this cause is inferred.
