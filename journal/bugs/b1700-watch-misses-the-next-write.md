# B1700: a watch at a relay missed the write that followed it

**Found by** an independent attempt to break [B1402's fix](b1400-relays-floor.md#b1402-the-floor-is-deleted), which caused it. A client sent a creation from now to a relay, and then a put, without awaiting the creation.
etcd does not promise that such a watch sees the put, but a client whose watch call does not block may rely on it.

**Cause.** The replica created the watch at its own revision when the linearizable read *ended*. A put takes about as long as that read, so it was often applied by then.

**Fix.** The watch begins at the revision of the read's *index*, which the leader fixes when the round starts. That still includes every acknowledged write.
The state loop remembers the revisions of its last 256 entries for this, and uses the present one if the index is older. Each creation also asks for its read at once, where a stream's second used to wait for the first's to end.

These are alternate runs of 200 tries each, with three replicas on one machine whose load average was over 200:

| Puts that were missed | | | |
|---|--:|--:|--:|
| `dd9a6d4a`, at a replica | 0 | 1 | 1 |
| `dd9a6d4a`, at a relay | 0 | 0 | 1 |
| B1402's fix, at a relay | 73 | 89 | 79 |
| Now | 2 | 7 | 7 |

Ten more runs, beside several other clusters and through chained relays or relays of one replica, missed 3 to 40. No watch in any of them began too early.

**What is left.** A put that is committed before the read's request reaches the leader is missed. It cannot be told from a write that was acknowledged just before the creation, which must not be shown.

| Option | Why not |
|---|---|
| A relay holds a connection's writes until its creations are answered | Writes would wait for the one replica that has the watch. |
| Begin at the revision that the replica had when the request came | That is B1402. |

**Test.** `state.TestALinearizableWatchBeginsAtItsReadsIndex`.
