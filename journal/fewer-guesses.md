# Steering etcd's clients with fewer guesses

**Problem.** [Steering](stock-clients.md) had eight open bugs, most of them harm done by its own remedies. Each remedy guessed something about a client: whether it logs in, from its token and the pace of its streams;
whether its next request is large, from its last; whether it has left, from a silence.

**Options.** The first three were rejected by reasoning or by earlier figures, and not built again.

| | Verdict |
|---|---|
| Never try or hold a client: serve or forward | A replica with 5% of a core cannot forward for thousands, so etcd's clients would lose the five seconds. |
| No trials beforehand | [About 16,000 calls failed](bugs/b126-crowd-fails-calls.md) in each run. |
| While users are off, answer a login with a token that tells the next replica of it | A program that checks passwords with `Authenticate` would accept any. Nothing marks the client's own logins. |
| Let the replica that gets the logins pass one on | Chosen. The other then sees for itself that the client logs in. |
| Bounce with an error and `REFUSED_STREAM` together | Chosen. |
| Bounce the calls that were never read, by their numbers | Chosen. |

## Passing a login on

A replica that has had logins from a connection, and no stream, bounces the next, at most one in 0.4 s. That goes to the very endpoint that the streams go to. One that cannot serve steps aside only for a connection that has brought a login.
Gone are the short absence and its limit, the timing of streams, the test for a stranded client, and the exception for expired tokens. That closed [B201](bugs/b201-renewals-in-step.md) and [B229](bugs/b229-sent-away-in-outage.md), which had been thought to exclude each other.
An earlier attempt also bounced logins at healthy replicas, but needed the cut-off one to answer them.

## A bounce that is also a refusal

gRPC repeats a refused call at once and at no cost in attempts, but only once, so `REFUSED_STREAM` alone had failed writes. gRPC for Go keeps the first status that a stream gets, and reads the mark of a refusal only when the call's goroutine wakes.
So trailers followed by the refusal give both: gRPC repeats the call if it can, and otherwise etcd's client does. That is a race in the client, and losing it gives the old behaviour.

| Concurrent callers | Lost races of 32,000, with 1, 4 and 8 threads |
|---|---|
| 1 | 0, 9, 16 |
| 4 | 0, 63, 47 |
| 32 | 0, 288, 394 |

Under the race detector up to 5% were lost. We found no order of frames that always wins. A call on trial is now bounced once, and two in a row that come back count as one did that came back twice.
That narrowed [B124](bugs/b124-lone-client-stranded.md) and [B126](bugs/b126-crowd-fails-calls.md).

## Bouncing unread calls

A client numbers its streams in order, so a starved replica can bounce the next 48, and as many as that client makes in 5 s, without reading them. With HPACK each takes 26 bytes, in the same write as the GOAWAY.
Any call beyond those is read later. Gone are the mark on connections with large requests, its lifetime, and the limit on those spared. That closed [B275](bugs/b275-goodbye-fails-large-puts.md) and [B1160](bugs/b1160-two-goodbyes.md).

A follower of three had 5% of a core and 2,500 clients, in alternate runs on a crowded machine. The table has the p99 of puts in the fault's first second, in ms.

| | Before | After |
|---|---|---|
| The frames are queued on each connection | 1,693, 1,491, 1,313 | 1,577, 2,052, 1,922 |
| They are made as they are written (kept) | 2,142, 1,819, 2,009, 2,173 | 1,400, 1,148, 1,555, 1,444 |

Both kinds of bounce send frames on streams that are closed or not yet open, which HTTP/2 forbids and gRPC for Go ignores. So they go only to etcd's Go client, and never through a proxy.
On real processes, every put wrote a new key and asked for its previous value, so a second run would have shown. None did.

| Client | Fault | Puts that failed |
|---|---|---|
| etcd 3.4, 3.5 and 3.7, with gRPC 1.29, 1.41, 1.59 and 1.83 | Two of five replicas had 5% of a core, or lost 10% of their packets | 0 of 115,002, and no watch ended |
| Through HAProxy 2.6, nginx 1.22 and etcd's `grpc-proxy` | One of three had 5% of a core, or was 50 ms late each way | 0 of 14,784, once [B1167](bugs/b1167-proxy-takes-a-place.md) was fixed |

HAProxy and nginx are known by their settings, and get plain trailers. A proxy that is built on gRPC for Go bears the frames as any such client does. Envoy was not tried.

## Leases that are lost after an outage

Three replicas, and one run of each. etcd's `KeepAlive` gives up after a TTL without an answer, so it loses every lease in a longer outage. In the first three rows each holder kept calling `KeepAliveOnce`.

| Case | Lost here | On etcd 3.7 | Why |
|---|---|---|---|
| All are killed for 10 s; leases of 3 s | 24 of 40 | 19 | gRPC's back-off keeps the client away for over a TTL after the cluster is back. |
| The same, with leases of 10 s | 0 of 40 | not run | |
| Two are killed for 10 s; leases of 3 s | 0 of 40, or 34 with only a killed endpoint | 0, or 32 | The same. |
| One is frozen; leases of 5 s under `KeepAlive` | 13 of 60 | 15 | Only that process could end the stream. |

A replica that sheds refuses connections, so the back-off grows then too. One that waited 11 s to be confirmed after a reboot was not dialled until 5 s after it served, and a client with no other endpoint lost three leases of 10 s.
To hold such connections in the lobby would spare that, but would stall clients that try one address at a time. It was not built.
