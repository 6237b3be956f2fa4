# A check of reuse, shared responses and mixed programs

The [write path](write-path.md) had begun to use memory again, [crowds of watchers](crowds-of-watchers.md) to share responses, and [donors](donor-race.md) to race.
The question was whether any of that gives a wrong answer or loses data, alone or beside the last release, `dd9a6d4a`.
The checker was a model that wrote none of this code, and its judgements are model-labelled.

No wrong answer and no loss was found. Reading found one lost wake-up, [B1900](bugs/b1900-results-left-in-their-queue.md), which is fixed.

## What was read

| Suspect | Why it holds |
|---|---|
| A call, its command and its request's bytes, used again after `Done`; the frontend's records | That reuse was taken out, for speed, as this check began. It was neither traced nor run here, so whoever applies `data/write-path-reused-calls.patch` must check it first. |
| The commands of an applied entry, and of a batch that the leader filters | A decoder is reset only after the entry's answers. The proposer clones the commands that it returns. Bodies point into the entry, which is never used again. |
| Buffers that are not cleared | A batch's encoder and the reader of peers' frames fill all of theirs before any use. |
| Checksums that are remembered by address | The table holds the pointer, so the memory cannot become another entry's. |
| The session that was found last, and each session's stored hash | Removal zeroes the ID. Every change to a hashed field lies between taking the hash off and counting it again. |
| Stale records in a log file that is used again | That reuse, and its salts, are older than this work. The new framing changes only where bytes are copied from. |
| A quiet watcher that is ahead of its lane while a crowd rests | Notices and places use the lane's revision, which stays behind, and are withheld from a watcher that is past it. A forwarded watch's cursor only rises. |
| One encoding for two users' watches | It is shared only if it has the same changes, and permission is checked for each stream at each response. |
| A relay's repeated events | Both ends forget the last events at the same frames. The relay records them before it drops a frame for a closed stream. |
| A check that repeats a fetch, at an old donor | That donor ignores a number that it has served, so two copies cannot be mixed. |
| New commands in a cluster of version 3 | The store refuses a quota before it opens a session, and the frontend refuses a standby before it is logged. The latter was also tried on real replicas, under a leader of each program. |

## What was run

All of it used real processes on a very busy machine, so no time here is a measurement. An outside recorder kept every request and answer
of native, etcd's, gRPC and JSON clients, at replicas and at two relays, and replayed them on a model of etcd.

The *poisoned* build had the race detector. It overwrote released commands, released read buffers and uncleared buffers with garbage, and made any two watchers a crowd.
A *roll* changed one replica's program at a time, forwards and then back, again and again. Each change was a stop, a power cut, three seconds away, or an emptied disk.
One relay was old and one was new.

| Run | Requests | Result |
|---|---|---|
| Poisoned, three replicas: users turned on and off, pauses, kills, resets, slow syncs, changes of leader | 176,228 | Clean, with no race. |
| Poisoned, five far apart: large values, loss and emptied disks | 94,663 | Clean, with no race. |
| Five rolls of five replicas, with the old client and faults drawn from every kind | 319,864 | Clean. |
| A roll of a full store, with `--link-mbit=20` | 126,809 | One recovery took over 90 s. See below. |
| Rolls of a full store, with the new client. Each began with a replica that could catch up only from the other program | 217,990 | Two watches were never created. See below. |
| The same twice more, with 96 further watching clients of etcd's, and their calls traced | 190,609 | Clean by the checker, but the trace showed three clients stuck. |
| The same, on a later build, with more resets, and with keep-alives in etcd's clients | 193,948 | Clean, and none stuck. |
| A roll and `upgrade finalize` under load, with the old client | 88,318 | Clean. |

A separate program opened about 170 overlapping watches at one relay, as four users. It revoked one user's permission, while each replica in turn was paused and killed.
Every watch was compared with the history, event by event. All 400,932 events were right with a poisoned build that had crowds of the usual size, and the relay completed over 180,000 frames from repeats.
So they were with an old relay before new replicas, and with the reverse. The revoked user got nothing that was written after the revocation.

The old program also opened a folder of the new one's, into which a `disk-rates` and an abandoned checkpoint file had been put. It ignored the first and removed the second.

## The two runs that were not clean

**The slow recovery** was a copy of 99 MB that moved steadily at 1 MB/s, on a link that the flag now limits to 2.5 MB/s. The recorder's 90 s date from when the flag limited nothing.
The changelog has that upgrade step. No other check of that run failed.

**The watches that were never created** belonged to one of etcd's Go clients. We first suspected the crowds, and then that client's queue of watches to resume.
The traces showed otherwise. Each stuck client was waiting for the answer to a login, which that client sends with no deadline before it opens a stream.
Each began to wait while a fault was resetting connections, and one went on waiting through two restarts of its only replica.
That fault resets only the sender of a packet. So we infer that the replica's end was reset, and that the client, with nothing more to send, was never told.
With `DialKeepAliveTime`, none stuck in eight such faults, against three in nine without. That is few, and no packets were captured. No server can reach such a client, so no bug was opened.

A few watches from "now" at the new relay began before an answered write. That happened only in runs with old replicas, as [upgrades.md](../docs/upgrades.md) says it may.

## Not tried

- TLS, standbys and quotas under load, zones, and the backups of one program in the other.
- The project's own lab: the outside recorder was used in its place.
- The write ceiling itself. These loads were of one or two thousand requests a second, so the slices of B1830 and the bulk reads of a connection's backlog may seldom have been reached.
- The clients' new handling of overload, in a poisoned build. It came later, and was only in the roll that had keep-alives.
