# The archive is the log, with a note on each entry

**Problem.** A prefix that had been deleted twenty minutes earlier could not be had back. The history was compacted, and an hourly backup covers five minutes in sixty.
The loss of three disks cost up to an hour. Backups went only to a local folder, in the clear.

Unless a number is given, the options below were reasoned about, and not built.

## What to keep

| Option | Verdict |
|---|---|
| A watch's events, replayed into a server | They lack leases, users and the bounds of transactions. A live server also expires leases by its own clock, and so takes revisions that the events need. |
| Each replica uploads its own log files | It needs no stream, but puts S3, its credentials and its stalls inside the replicas. A file may also end in entries that never committed. |
| The archiver joins as a standby | It would reuse [the feed](feeding.md) whole. But it needs a place in the roster and the peers' certificate, it gets the token secret, and donors keep log for a peer. |
| **A gRPC stream for root, of applied entries** | Chosen. It shares the donor's way of finding entries in memory and on disk, and nothing else. |

The stream is a goroutine that polls the loop for a batch, so between two polls the replica holds nothing for it. That is all that "never pins the log" takes.
Disk reads are in the class of backups, and sends in the link's last class. The connection's flusher charges the link again, so on a full link the archive gets only half of what is spare. A class for each connection would mend that.

## The log alone cannot be replayed

My first plan was to strip `Entry.token_secret` and replay the rest. That is wrong: the store checks each command's token as it applies it, with that secret. Without it, every write would be refused in silence.

| Option | Verdict |
|---|---|
| Keep the secret, encrypted | Whoever may restore could then make root's token for the live cluster, which is [B1521](bugs/b1521-tokens-from-backups.md) again. So could anyone who read the stream before authentication was turned on. |
| Take every token for genuine | A write that is logged just behind a change of password would be refused in the cluster, and applied in the restore. |
| **The replica notes which callers had bad tokens** | Chosen. The list is nearly always empty. The replay then needs no seals at all, so the archiver overwrites them, and the archive holds no token either. |

With a note for each entry anyway, it also got the revision, the time and the state's hash. They take 24 bytes, and 3 MB in all. The hash does most of the format's work:

- A replay checks every entry, so a fault in it is an error and not another state.
- A stream begins only from a position whose hash the replica confirms. An index and a term would not do: a cluster of one whose disk has gone back gives both out again.
- A backup is tied to the log by the same hash.

The price is that notes are in memory. A replica cannot give what it applied before it started, so a restart of all of them leaves a gap, unless the archiver was level.

**What I missed at first** was the tickets of locks ([B1650](bugs/b1650-tickets-in-backups.md)). The state keeps only their digests, but the log has them whole, and a replay hashes them.
To replace them would change the length, and so the cost, of a command. So with authentication on, the archiver refuses to run without encryption, unless it is told to.

## No manifest

A manifest that lists the segments is one object that two archivers would both rewrite, and chained hashes would give each its own chain. Here names carry the positions, objects never change, and a reader takes any segments that join up.
But then a lost object looks like a gap, and a lost last one like an earlier crash. Three small things tell them apart:

| Lost | Noticed because |
|---|---|
| a segment between two backups | the later backup is not named as one that follows a gap |
| a segment before a gap | the gap's record names the position that was reached |
| the last segments, or the last backup after a gap | `newest` names a position that nothing leads to |

The loss of the oldest backup still looks like retention.

## Smaller choices

- **The log is followed while a backup is taken,** and not from its end. With a slow store, a backup's reader ends many seconds after its moment, and the replicas keep two seconds of log in memory at 60 MB/s.
- **A revision amid an entry** is reached by a check in the store, before each command and each expiry. Cutting the entry short outside it would not do, since one tick can end many leases, each in a revision.
- **Freshness is a quorum's word,** asked for four times a second. An entry's own time would flatter a follower that is behind.
- **The newest history is not always the right one.** A cluster that is founded afresh after a disaster would be the newest, and empty. So the archiver refuses a cluster that was not restored from the archive's, and a reader never chooses between histories that overlap.
- **minio-go and age** add 4.5 MB to the program. An idle relay had 41.6 and 41.9 MB resident before, and 44.4 and 42.7 after, mostly in pages of the program's file. Their start-up allocates about 0.4 MB. No other client was tried.

## Measured

Five replicas had four cores each of a 32-core EPYC, and kept their data in memory with a sync of 1 ms. 3,000 clients made 60,000 writes of 1 KB a second on 2 GB, for 26 s.
From the fourth second two followers had 5% of a core, and the archiver was reading one of them. It shared the clients' cores, and encrypted to a folder in memory. Runs of [archive-cost.sh](data/archive-cost.sh) alternated.

| Run | Median second's p99, without and with | Worst second's, from the seventh | Newest moment's age, at most | Restoring 3.8 GB | Only reading it |
|---|--:|--:|--:|--:|--:|
| 1 | 19.6, 11.7 ms | 66.6, 20.3 ms | 2.1 s | 8.7 s | 1.1 s |
| 2 | 10.8, 9.5 ms | 14.3, 12.3 ms | 4.1 s | 9.0 s | 1.0 s |
| 3 | 11.9, 9.6 ms | 16.8, 13.7 ms | 2.7 s | 7.6 s | 1.0 s |

No archive had a gap, and no call failed beside one. The archiver left the starved follower after its second of silence. In two runs it reached a healthy one only a second later.

The archiver does not make anything faster. The host grew calmer from run to run, and a run with an archiver rested for 10 s, during its first backup, before the load began. So these runs show only that its cost is below that noise.
Both sides took notes of entries, so the cost of those was not measured.

**Not measured:** a backup during the load, S3's speed, links of 1 Gbit/s, p99 while the store is frozen, and ten minutes of log. At the rate above, those 40 GB would take about 90 s to restore, and 11 s to read. `steadyhand lab run archive` is that run.
A follower already sends 55 to 70 MB/s at this load, so on a link of 1 Gbit/s expect gaps. Compression is the next thing to try, for that and for the 5 TB a day.

## Tests

`archive.TestDamageNeverGivesAnotherState` removes, cuts, lengthens, alters and swaps each object of a recorded sample. `TestAnArchiveRestoresEveryRevisionOfADestroyedCluster` compares restored clusters with a client's watch,
at the newest revision and at twenty random ones, after three changes of leader and three kills of the archiver. Its leases expire throughout, and its writes come in pairs.
