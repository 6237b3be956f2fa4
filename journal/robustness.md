# etcd's robustness suite

**Steadyhand and etcd 3.7.4 each pass all 44 runs, with the linearization, watch and stale-read validators on.** No validator has found a
wrong answer. The suite does show two defects that have since been fixed, and two faults under which a client with one endpoint does worse
than on etcd. The counts are in [conformance/README.md](../conformance/README.md#etcds-robustness-suite), and each run is in
[data/robustness.csv](data/robustness.csv). They are of commit 2a878d3, on 32 cores with a load average between 25 and 80.

## The problem

Our own checks share our own idea of what is right. etcd's suite does not, but its driver needs gofail and reads etcd's log. Its
validators can be called from another driver. Given no committed requests, though, they skip the watches and stale reads and report no
error, and the model for linearization accepts any keys for a read of an old revision.

## Where the committed requests come from

| Option | |
|---|---|
| A watch of every key | Rejected: the watches would be checked against a watch. |
| A hook in the server that logs what it applies | Rejected: the binary would not be the one that ships, and a kill could lose the last lines. |
| The log, with the store saying which copies ran | Rejected: a command that ran twice would be expected twice. |
| **The log, with the rule for copies written again** | Chosen. The store supplies only the IDs of new leases, which are not in the log. |

Every member is killed, and its folder is recovered as by a restart. The logs are merged by index, and must agree where they overlap.

- **Copies.** The 44 runs had 16 commands in the log that did not run, among 100,752 that did.
- **Checkpoints.** A replaced member may lack the beginning, which the others have. The first checkpoint comes after tens of megabytes of
  log, far more than a run writes. If no log has some entry, the export fails.
- **Expiry.** etcd's model has none, and its leases last two hours. If a tick ends a lease, the export fails.

The driver differs from etcd's in one condition. etcd's demands 100 calls a second before the fault, which a busy machine may miss. Ours waits
for 100 revisions before the fault and 100 after it, and demands stale reads, events and compactions in the record.

## The validators can fail

`TestValidatorsRejectWrongAnswers` spoils a real record in six ways on every run. Two bugs were also planted in the server, once each. Both
histories were linearizable, so without the export both would have passed.

| Planted bug | Result |
|---|---|
| A lagging watcher with over 20 changes to catch up on loses the eleventh | `watch: Failure: broke Reliable` |
| A read of an old revision sees the next one | `stale reads: Failure: response didn't match expected` |

## What it found

Before a5bf862, 4 of the 11 everyday runs failed. Neither failure has been seen since.

- Three times a restarted member logged that it was ready and then reset etcd's health check: `error reading server preface`.
- Once etcd's compactor panicked during a replacement, since `Status` on the emptied member gave a revision below one already compacted.

Not fixed, and no wrong answer: under the delay, sending clients away cost 178 calls where keeping them cost 76, and etcd 157. Under the
drops Steadyhand left 272 calls unanswered, and etcd 27. Keeping the clients made that 449, so there the remedy helps, and the trouble is
that the member hears nothing. Three quarters of the suite's clients know a single member.

## A hang that was the test's

On five members, 2 of 4 replacements in one matrix never finished: the new member waited a minute "to be called by the cluster". That looked like a
bug in joining. It was etcd's peer proxy. Each call that finds the member down puts an error in a channel of 16, which the framework never
reads, and the seventeenth stops the proxy from accepting for good. Steadyhand's peers make three connections each, and so get there sooner
than etcd's. The driver now starts the proxies itself and reads their errors. `TestAMemberIsReachedAfterALongAbsence` keeps a member down for
7 s: it hung in the same way without that, and passes with it. No limit or fault was changed.

## Not covered

- etcd's faults that need gofail, LazyFS or an older release, and so its regression scenarios. The simulator and the lab cut power and stop disks.
- Checkpoints, which a run is too short for.
- A two-way partition. The proxy carries only the connections made to its member, which can still send.
- Reads with `serializable` set. In this suite that word means a read of a given revision, and the traffic never sets the flag.
