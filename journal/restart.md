# Restarting with 2 GB

**Problem.** A replica should serve again within 10 s. Under 60,000 writes a second a restart has three parts, as its
log shows: loading the folder; copying from a peer what it missed meanwhile, which is more than the peers keep as log; and
a wait of 2.1 s, which I had not expected.

**Loading.** A profile of a folder with 4.0 GB of checkpoints and 0.2 GB of log showed 8.9 s on the one goroutine: 1.2 s reading,
6.5 s importing, 1.0 s replaying. Beside it, the goroutine that faults memory in was busy for 7 s, and the import ran into pages
that were not ready. So:

- One goroutine reads, checks, decodes and hashes (`store.Parsed`), while another builds the store (`node/loader.go`).
- Up to four fault memory in, during loading only.

| The same folder, four cores, in turn | Before | After |
|---|---|---|
| Seconds | 7.0, 6.4, 5.6 | 3.5, 4.1, 3.9 |

Moving only the reading came first, and gained little (7.7 to 6.2 s, one run on a busy machine). What is left is mostly cache misses in the
store's indexes, on one core. Splitting the import by key was not tried: the arena has one owner.

**The wait.** A replica is convicted while it is down, and then served a probation in which it turned etcd's own clients away, though
it had caught up. It now takes them back once the accusations end, if they end within a second of its confirmation. Native
clients still keep away for the probation, which costs them nothing.

**The copy** takes about 3 s for 0.5 GB, at the donor's pace of 100 MB/s and one and a half times the writes. The same pace, not
the import, limits a rebuild from nothing. It was left alone, since a faster donor would take bandwidth from its clients.
