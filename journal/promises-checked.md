# The promises, checked on the final code

The checker wrote none of the product but the fixes of B870 and B871. The promises are those of [the guarantees](../docs/guarantees.md), by number, and of the other pages.

**This is a first version, of `67efeb9b` and earlier.** The table of the final commit follows. So far no acknowledged write was lost, and no answer was wrong.

## How

A recorder, which is not part of the project, ran the unchanged program as one, three or five replicas and two relays, on one overloaded machine. Its clients were Steadyhand's, etcd's, plain gRPC and JSON, the last two with and without names for their writes.
Each answer was replayed on a model of etcd at the revision that it named, and that revision was held to real time. Every revision had to have exactly one cause.

The faults overlapped: kills, stops, pauses, CPU quotas, loss, resets, one-way and whole partitions, power cuts that tear what is not synced, replaced members, and slow, full, failing, damaged, old and empty disks.

**As it stood, the recorder would have missed much.** Its links took no time, so no follower was far from its leader. Its power cuts left the restart record in place. It had no TLS and no upgrades, and few renewals or watches that a relay could join.
All of those were added, with late and narrow links, paged lists, salvages, and clients that must lose no call. So was *amnesia*: a bare majority commits, a minority of it goes back to an old disk, an empty one or an earlier machine,
and the rest of it is out of reach while the others return.

To see whether it now notices a breach, 13 bugs were planted in `69d81463`, one at a time. Each was caught in its one run, of 15 to 60 s.

| Planted bug | Caught as |
|---|---|
| A leader's reads ignore what it has released; a poll ignores the voters' indexes | Answers out of real-time order |
| A far follower commits on one voter's word | Lost writes |
| An old disk is trusted; the restart record always agrees; a follower alters a copied batch | Two histories |
| A forwarded hedge has no identity | A revision without a cause |
| A replica forgets what it has forwarded | Serializable reads that go back |
| A moved watch skips; a merged watch drops a response | Missing events |
| A relay gives a renewal its neighbour's answer | Wrong answers to renewals |
| History is trimmed early | Lists that lose their revision |
| A salvage takes the worst log | A salvage that lacks an acknowledged revision |

## What it found

| | |
|---|---|
| [B871](bugs/b871-relay-wait-wraps.md), fixed | Behind a busy relay, abandoned leases ended up to 5 s late. Four recorded runs failed for it. |
| [B870](bugs/b870-salvage-runs-refused-write.md), fixed | A salvage could run a write that had been refused, and not list it. Found by reading. |

Reading fan-out, direct commits, polls, the state loop, the restart record, sets of renewals, pooled watches, retention and forwarding found nothing else.

**Two alarms were the checker's,** which was stricter than the documents. Each check was given the documented exception before the final run, and counts its uses.

- Two abandoned leases were 3.0 and 3.6 s late, beyond an outage of 2.6 s that had just ended. The check allowed 2.5 s. For 6 s after a stall of over 500 ms it now allows that stall's length more, up to the documented lag.
- Three serializable reads were older than an earlier answer of their replica. Its log showed that it was cut off during all three.
