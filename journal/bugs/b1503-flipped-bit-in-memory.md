# B1503: a bit that flipped in memory was served, and spoilt backups and copies

**Found by** an independent test with unusual faults, which wrote to a running follower's memory.

**How it showed.** Linearizable reads returned the wrong value, and HashKV agreed with the other replicas. A backup from that replica was saved without error and could not be restored.
A replica with an empty disk refused 48 copies from it in 45 s, and did not come back.

**Cause.** A record is hashed once, when it is written. Only an overflowing store compared the two again ([B1283](b1283-damaged-overflow.md)), and HashKV adds up the stored hashes. The loop of copies was [B1510](b1510-useless-donor.md).

**Fix.** The checks are now always on (`store/damage.go`): wherever a value is sent, exported, kept by a put or compared. An export also checks the numbers that decide whether it has a record.
An applied entry in the log's tail has a CRC, since a peer would log it as it came. HashKV checks the next 262,144 records. A failed check panics, and the process runs its own program again (`intact`, `cmd/steadyhand/damage.go`).

**How to mend it.**

| Option | Why not, or why |
|---|---|
| Exit, as B1283 did | It needs a supervisor, and nothing afterwards says why. |
| Fetch the one record from a peer | A new message, and nothing for a cluster of one, whose disk has the right value. |
| End the run and begin another in the same process, as a stranded leader does | The check fails in the middle of a command. Every call and watch would have to be answered without touching a store that is half changed. |
| **`exec`** | It is a crash and a start, which every client and the simulator already cover. All the unchecked memory is renewed too. A variable in the environment carries the count to the log, `status` and the metric. |

**What the tests found.** Flipping every bit of one record in turn showed two holes in the first version. A damaged key misled the bisection in a leaf of the index, so that a list skipped it and its neighbours unseen.
A key that misleads a bisection always ends beside its result, so those two are checked. And a negative creation revision was filtered out before the check.
Flipping every copy of a value in a real process also damaged the *disk*, because the log writes its last block again from memory. The start found that, as any damage to the log.

**Cost.** The least of 25 short runs, three times in turn, on a very busy machine, with 2 million keys of 1 KB:

| `go test ./internal/core/store -bench` | Before | After |
|---|--:|--:|
| `Get`, ns | 1,596; 1,567; 1,493 | 1,752; 1,726; 1,893 |
| `Put/uniform`, ns | 1,379; 1,549; 1,554 | 1,393; 1,657; 1,672 |
| `Put/zipf`, ns | 1,508; 1,467; 1,620 | 1,482; 1,573; 1,538 |
| `CompareAndSwap`, ns | 2,069; 2,075; 2,213 | 2,071; 2,152; 2,354 |
| `Transfer`'s export, MB/s (three single runs) | 2,445; 2,564; 2,695 | 1,896; 2,307; 2,688 |

So a read costs about 160 ns more for each KB. A put hashes only the keys that it passes in its bucket, and the difference there is within the noise. The CRC of each entry was not measured.

**Not checked.** A comparison of revisions, or a list of keys alone, does not hash the value: one command could otherwise hash gigabytes that it is not charged for. Nor does a put hash the value that it replaces, which would be a cold read on the hot path.
So damage to a key's version or revision can reach a result. The replicas' hashes then differ, which they already watch for. Leases and users are checked only in an export ([B1740](b1740-damaged-lease-or-user.md)). The bytes of kept results, the indexes, and entries that are not yet applied have no checksum.
One HashKV does not read a large store whole, since it would then outlast its timeout. `Store.checkRecords` works in slices, and a background scrub could call it.

**Tests.** `store.TestNoFlippedBitOfARecordIsServedOrExported`, `store.TestAWriteDoesNotActOnADamagedValue`, `memlog.TestAnAppliedEntryThatIsDamagedIsNotGivenOut`, and on real processes `steadyhand.TestAReplicaMendsItsDamagedMemory`.

## An independent attempt to break it

It found [B1740 and B1741](b1740-damaged-lease-or-user.md). These held, in one run each on real processes, with a writer that also renewed a lease of 5 s:

| Case | Result |
|---|---|
| A sole replica | The right value after 0.4 s. Writes failed for 0.5 s, none that was acknowledged was lost, and the lease lived. |
| The leader of three | The right value after 0.5 s. Writes at a follower paused for 0.2 s, and none failed. |
| systemd's socket | The same process says `READY=1` again. No real systemd was run. |
| The program's file was replaced | The new file runs, as it would under a supervisor. |
| It was deleted | The replica says that it cannot restart itself, and exits. To run `/proc/self/exe` would work, but only on Linux, and would rename the process to `exe`. |

By reading: damage that is already in a checkpoint cannot cause a loop of restarts. A start works each hash out from the bytes, so it either refuses the checkpoint or has records that pass their checks.

**The test that found B1503 cannot pass as it was written.** It flips one copy of the value at a time, and knows that it has hit the stored one only when a serializable read *succeeds with the wrong value*.
An error ends it as "not run". After a right answer it flips the bit back, which fails once the process has new memory, and otherwise it runs out of copies, which is also "not run".
So an error, an answer from a peer and a repair in place would all end the same way. Only a replica that serves the damaged value to serializable reads could pass, and that is a wrong answer.
Its replacement flips every copy, and has the same assertions. On `dd9a6d4a` it shows the wrong read, the useless backup and the refused copies, so it is as strict (model-labelled).
