# B126: a healthy replica with 200 connections failed calls of clients with few retries (open)

**Found by** an independent test of the fix for [B66](b66-slow-replica-refuses.md), which caused it.

**How it showed.** With no fault, each of 220 Go clients with one endpoint and `MaxUnaryRetries` of 1 or 2 had a put fail.

**Cause.** A replica with a crowd bounces a call of each client twice while it is well, to learn whom it can send away if it is starved later.

**What was tried.** Those trials were taken out. A starved replica then had to read a call from each client before it could send it away. With 3,000 of etcd's clients, 15,000 writes a second and
a leader with 5% of a core, p99 never recovered, and about 16,000 calls failed, in three runs of three. At `db2dd87` it recovered in 2.4 to 5.7 s, and 0, 0 and 298 failed.
That is far worse than this bug, which needs a client that has lowered its retries from 100 to 1 or 2. So the trials are back.

A client with one attempt fails on any error, and says nothing of its settings. The one bounce that costs no attempt is `REFUSED_STREAM`, which gRPC repeats by itself. That was tried with etcd's client against two
stand-in servers. gRPC repeats a call only once, and the second copy bears no mark. When both refused, a put failed at once, with the default 100 attempts. Two replicas often try an idle client on the same call, so that would
fail calls of every client in a crowd.

**Test.** `etcdapi.TestAHealthyReplicaFailsNoCallOfACrowd` is expected to fail. `TestAStarvedReplicaNeedsNoCallFromACrowdToSendItAway` holds what the trials are for.

**What was tried since.** `REFUSED_STREAM` was built into the trials, and run on three replicas with 220 clients. With one endpoint and one attempt, none of 1,011 puts failed. But with three endpoints and default settings, 197 of 986 did, where none does now. It was left out.

**Narrowed by [a bounce that is also a refusal](../fewer-guesses.md#a-bounce-that-is-also-a-refusal).** Three healthy replicas had 110 clients of each kind.

| Client | Failed calls before | After |
|---|---|---|
| One endpoint, one attempt | 110 | 1 |
| Three endpoints, two attempts | 75 | 0 |
| Three endpoints, one attempt | 330 | 96 |
| Default settings | 0 | 0 |

`etcdapi.TestATrialAsARuleCostsALoneClientNoAttempt` fails without it. **Still open:** two replicas that try the same call use up an attempt, which is what `TestAHealthyReplicaFailsNoCallOfACrowd` now stages.
Replicas could take turns by the clock. But each trial would then need five times as many calls, so more of a quiet crowd would be untried when a fault came. That was not built.

## Taking parts of steering away

Three deletions were [built](../data/b126-deletions.patch). A follower of three had 3% of a core for 14 s, 1,200 clients that made 2,000 calls a second, and 20 more with no other endpoint. Each had a lease of 10 s.
There was one run of each, at a load average of over 100.

| | Failed calls, and lost leases, of the 1,200 | Their p99 in the first 2 s | Of the 20 |
|---|---|---|---|
| As it was | 0, 0 | 1.8 s | 31, 10 |
| No trials beforehand | 4,296, 239 | timed out, to the end | 148, 20 |
| None, and a starved replica sends all away | 0, 0 | 4.3 s | 154, 20 |
| Goodbyes without blind bounces or muting | 0, 0 | 4.1 s, and 1.6 s after 4 s | 15, 0 |

Either of the first two would close this bug, and cost clients with default settings their leases. The third would close [B1165](b1160-two-goodbyes.md), and miss the five seconds. So none was kept.
No trial can be harmless either. A client shows its other endpoints only by leaving a call, and the one refusal that always costs no attempt fails a write when it comes twice.

A [login that is passed on](b1104-logins-mislead-steering.md) can fail likewise, in the last step of `TestHealthyReplicasFailNoLoginOfAClientWithOneAttempt`.

## When it shows

Healthy replicas have 200 connections or more, and etcd's Go client has several of them as endpoints, and `MaxUnaryRetries` of 1. With one endpoint or two attempts it is rare, except for calls of over 256 KiB. No crowd is needed if one replica gets the client's calls of `Authenticate` with no other between them, each requiring a leader and with no deadline.
