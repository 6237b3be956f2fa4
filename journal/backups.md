# Backups, hashes and moving the leader

**Problem.** A backup must be one moment's state, but takes many seconds while 60 MB/s is written, and history lasts only
four of them. The alternatives below were reasoned about, and not built.

**The backup is an export,** as for [a checkpoint](export-by-revision.md), so its moment is its end and it pins no revision.
Copying the checkpoint files would cost the loop nothing, but they can be a gigabyte behind, and it would read the log's own disk.
The price is size: what is rewritten meanwhile is in the file twice. A catch-up that outlasts the remembered deletions starts
again, which a stream to `etcdctl` cannot, so more of them are kept while a backup runs. ([Neither is so any longer](churn.md).)

**Measured** with five replicas of four cores on one machine, their data in memory with no delay added to a sync, and the file on a disk.
3,000 clients made 60,000 writes of 1 KB a second on 2.1 GB. One run each; no command failed.

| | Backup | p99 of the 60 s | Worst seconds' p99, by the second of the run |
|---|---|--:|---|
| No backup | | 2.5 ms | 95 ms (2), 33 ms (22), 62 ms (42) |
| Backup in seconds 16 to 31 | 3.0 GB in 15.6 s | 4.0 ms | 63 ms (2), 12 ms (19), 16 ms (20), 67 ms (22), 59 ms (41) |
| Everyday traffic instead, with 27,000 leases; backup in seconds 16 to 33 | 17.5 s | 3.8 ms | 50 ms (2), 53 ms (18), 50 ms (34), 39 ms (49), 65 ms (50) |

The first was meant to have a backup too, and my script failed to start it. During the backup the median second had a p99 of 3.0 ms,
and 2.0 ms with everyday traffic. That run changed its leader once, 16 s after the backup had ended.
The spikes 16 or 20 s apart come without a backup too, and their cause was not found. Those in seconds 19 and 20 are probably the backup's; the same
replica was writing its own checkpoint about then. All five replicas gave each backup's hash for its revision, and so did the three of a cluster
restored from the first. With one bit flipped in the middle, `verify` and `restore` refused it.

**Hashes.** The store already keeps a sum of hashes over its keys. So `HashKV` has the present one at hand, and finds an earlier one by
undoing the changes since, in slices. It reads no value, and so would not see one that rots in memory: a backup's `verify` would, since an
import hashes every byte afresh. Hashing history as etcd does would make replicas differ by when they were asked, as trimming never stops.

**A restore needs a new token.** Mixing the backup's hash into the cluster's ID would spare the operator that. But then a wiped
replica could not derive the ID from its flags, and with the old flags it would join a forgotten member of the old cluster.

My first restore went on from the backup's own log index. Members given different files, or two snapshots of one etcd, would then have
disagreed until they next compared hashes, after the election. Now every restore begins at a round index, and they compare before it.
That missed a backup of a restored cluster, whose round index is higher; [lineages](lineage.md) have replaced the comparison.

**Moving the leader.** Raft's transfer refuses all writes for up to an election timeout while the target catches up, which is a wait
on one machine. Here the leader refuses an heir that looks unwell, and pauses for at most 60 ms and four round trips.

**The quota's alarm blocks nothing.** In etcd it must be disarmed by hand after the cause is gone, because the file does not shrink by
itself. Here room is known exactly, so the alarm only reports.

**Formats.** All had numbers already. But a checkpoint whose *chunks* were of another format was taken for damage and set aside, and
a client of another version got an HTTP error. Both are now refused by name.
