# Exporting leases and sessions without a pause

**Problem.** [An export](export-by-revision.md) ended with one chunk that held every lease, session and kept result, encoded in one step of the loop.
`replace-member` met its target in one run of five, and we had blamed the load generator. Then we lined up the bad 50 ms windows with the replicas' logs. In the last 200 ms
of a copy, three replicas were judged slow one after another, for replies of 32 to 34 ms. The donor stalled on that chunk, and was convicted. The receiver
left it for a healthy donor, as it should, and asked that one for the same chunk. So one newcomer stalled a majority in turn.
The run had about 80,000 sessions, since its clients hang up on purpose, but 40,000 workers with a result each are half of that.

**Options.** Only the first and last were built.

| Option | The loop's longest step | |
|---|--:|---|
| One step, into memory prepared beforehand (`66c244c`) | 7 ms in a benchmark, over 30 in a replica | The benchmark's caches were warm, and a donor's buffer is never handed back. |
| Copy the tables in one step, and encode them on another goroutine | about 5 to 8 ms, estimated | The walk of the kept results is all cache misses. It also needs a frame of tens of megabytes. |
| Send the results' bodies early, like records | about 10 ms, estimated | What is left is still a step for every session. |
| **Fix the moment, send in parts, and set aside what is about to change** | 0.7 ms at p99 (`BenchmarkSmallState`) | Chosen. |

Nothing is copied at the start. The tree of leases already copies on write. A session that is about to change is encoded first, and a result that is about to leave its queue
is remembered under its serial number. With no export under way, all that is one test of an empty slice. Each part is an ordinary chunk, so checkpoints, catch-up and backups
pace it like any other, and the code that ordered large buffers is gone. The state's format is now 3, and 2 is still read.

**The price** is that these parts must come from one donor: replicas encode the same state in different orders. A cursor names the parts by their length and checksum, and
any other donor simply goes on with its newer records and then begins its own. An exporter also holds something for a reader now, though at most one copy of the sessions, for 30 s.

**What failed**, both found by the simulator:

- With only unsuitable donors to choose from, a receiver asked each in turn for one window, which had been harmless. Now it never finished (5 of 3,703 seeds).
  It stays with a donor that has begun, unless there is a suitable one to go to.
- So that one silence could not cut every attempt short, the timeout stopped shrinking once a part had been missed. We let that apply to the whole copy. Each lost
  piece then cost 1.6 s, and a copy was always too old by the time it went on (1 of 1,600 seeds). It now applies only within the small state.

| `replace-member`, one run each | Healthy p99 | Settled p99: follower, leader | Windows of 50 ms over 12 ms | Verdicts at a copy's end |
|---|--:|--:|--:|--:|
| Before | 12.6 | 14.7, 21.1 | 117 | 3 |
| After | 6.5 | 4.5, 4.9 | 16 | 0 |

The machine was also quieter for the second, and the client [had changed](client-backlog.md), so only the last column is surely this change's. [baseline.md](baseline.md) has the later runs.
An importer still installs the small state in one step, but it serves nobody meanwhile.
