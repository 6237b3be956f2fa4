# The audit log

## The problem

When several teams shared a cluster, nothing recorded who had deleted a key, changed a role or guessed at a password. A log that waits for
its disk would bring back the very stalls that the service exists to avoid, so this one must be able to lose lines, and must say so.

## Where a line is made

The first two options were built. The others were judged by reading the code.

| Option | Why it was or was not chosen |
|---|---|
| **Wrap a call's `Done` in `node.Submit`** | Chosen for the calls that will get a line, and for rare ones. Every protocol passes there, with the client's address, before the login desk and the checks that refuse a call early. |
| **`service.Recorder`, on the loop** | Chosen for denials of the common calls on keys and leases. It would not do alone: it sees no failed login and no answer's body, so neither the revision nor a transaction's branch. |
| The store, as it applies the log | Every replica would have every change, and the keys of a revoked lease. But the log has no addresses and no early denials, a replay would repeat lines, and the state loop is the write path's bottleneck. |
| Wrap the calls in front of `forward.Switch` too | A replica that is behind already passes the client's address on, as a relay does, so its peer logs the call. A second hook would log it twice. |

Three things are no commands, and have hooks of their own: backups, moving the leader and `accept-risk`; the console's login; and watches.
A watch's denial is reported where it is decided, since the response names no key. A relay names a watch's client in a field of the outer `WatchRequest`.
The marks inside the create request could not take it, since older replicas compare those byte for byte.
In the same way the check that guards the Cluster and Maintenance services carries the method's name, so that a denied `MemberRemove` is logged as that through a relay.

## Decisions

- **The caller is identified before the call runs.** Changing one's password, or turning authentication off, voids the token that did it.
- **Three queues.** With one, a stranger could hide a change behind a flood of denials. Compaction needs no root, and malformed commands fail before their caller is checked, so a line counts as
  administrative only if it took effect, may have, or is root's. Queues alone would not do, since a flood fills the disk too: hence the rate of denials.
- **A failed write is kept and tried again.** A disk that is full for a minute then loses nothing but what overflows the queues.
- **A crash is found from the file's last line,** so there is no second file to keep in step. That is why a rotated file begins with `Reopen`. A file that is rotated between a crash and the next start hides the crash, though it then lacks its `Stop`.
- **Rotation needs no signal.** The writer looks at the path before each batch and once a second.
- **Every revoke is logged** once there is a prefix, since only the store knows a lease's keys. Asking it first would be a race, and would cost a read.
- **A failed login names only a user who exists,** since people type passwords into the wrong field.

Two surprises came from reading the callers. A relay checks its health and its clients' tokens by reading the key `\x00`, which ordinary users may not, and each
such read would have been logged as a denial. And lists of flags are trimmed of empty items, so `--audit-prefix ""` would have logged nothing in silence. It is refused.

## The cost

With the flag off a call pays one test for nil, and the replica has its usual recorder.

With it on, one replica was flooded with puts outside the prefixes, from 1,024 goroutines of one client. The figures are the audit log's share of 15 s of the replica's CPU profile,
without the work that it only passes on. Each is one run on a crowded machine, at 55,000 to 70,000 writes a second.

| Design | Prefixes | As the call comes in | On the loop |
|---|---|---|---|
| Wrap every call's `Done`, with a pool | 1,000 | 3.8% | 2.5% |
| Wrap only calls that get a line | 1,000 | 2.7% | 0.1% |
| The same | 10 | 1.5% | 0.1% |

The wrong guess was that a wrapper which allocates nothing costs nothing. It is written on a connection's core and read on the loop's, which is a cache miss for each call.
What is left is finding the key and searching the prefixes. A transaction is parsed a second time, which was about three times a put's cost in `BenchmarkOutsideThePrefixes`.

The write ceiling itself has not been compared on a quiet machine, with or without quotas. `BenchmarkWritesOutsideTheAuditedPrefixes` does that for three replicas.
