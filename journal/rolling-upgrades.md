# Rolling upgrades: a cluster version in the roster

**Problem.** Each release changed the peer protocol's number, and so needed a full stop. A new program marked a folder as its own on opening it,
so a canary that never joined left a folder which the old program refused.

## The design

- **The cluster version is a field of the roster,** and finalizing is one more request that the leader decides like a change of members. So it is root's, runs once,
  takes effect at one entry and cannot race with an addition. It is in checkpoints, copies and backups, and in the first greeting that a returning member hears.
  An entry and a package of its own would have needed each of those again. The store keeps a copy, because a restore drops the roster.
- **The leader's check is a courtesy.** A member can be given its old program a moment after it. So each run ends by itself when it learns that a version beyond
  its own is committed: from a peer's roster, from its store, or from its folder at a start.
- **The store decides whether an old program stops,** and not a look at the entry. A late copy of a finalize that was refused can be granted by the leader and logged with
  the new version, and only the sessions show that it does nothing. Stopping at that entry would shut the old program out of a cluster that was never finalized.
  Logging the version without its command would let that copy finalize unasked. Neither was built; `sim.TestALateCopyOfARefusedFinalizeStopsNoOldProgram` holds the case.
- **An older folder is marked at the first write,** by the mechanism that spares a damaged one. Asking the peers first is not enough: they may be down, and two canaries
  of three meet each other and still cannot elect. Sparing every folder that way was not tried, since it moves a restart's syncs into its first acknowledgement.
- **Before the folder is opened, the members in the flags are asked,** for at most 0.5 s, which gives the usual mistake an exit code and names. Only so many objections as leave no
  quorum count, so that one forgotten member stops nobody.

The first canary test failed on two files that nobody had thought of as data: `applying`, which replaying makes, and `lock`. The first is now removed after loading, if loading made it.
The second is needed while the folder is open, and stays only after a kill.

## Version 2: a lease's holder

The first server that sees a grant adds the client's address to its body, and the store adds the user. A field of `api.Command` would have made every command 16 bytes larger.
The address is in the log at either version, since version 1 ignores it. What is gated is the state: the table, its hash, and format 11.

Both tables were built. These are from one profile each of `BenchmarkFleetExpiry`, a million leases twice, on a busy machine, where the wall times (3.0 to 3.7 µs an expiry) did not tell them apart.

| Holders in | Added to a grant | To an expiry |
|---|--:|--:|
| a copy-on-write B-tree by lease ID ([patch](data/holders-in-a-btree.patch)) | 1.58 µs | 0.54 µs |
| pages beside the leases' records, by slot (chosen) | 0.28 µs | 0.36 µs |

Renewals touch neither. A holder ends with its lease; a tool that names the holders of expired leases must take it in `endLease`.

## What the tests prove

`TestRollingForwardBackAndForwardAndFinalizingFailsNoCommand` rolls three replicas and two relays, under three checked loads of 400 commands a second: this module's client
direct and through the relays, and etcd's direct. The old program starts from the new one's checkpoints, and verifies each replica's backup before the finalize and refuses it after.
No command failed in any of ten runs, of 10 to 20 s each once both programs were built. The lab's load still cuts short some of its own calls and resends them under their identity, which is what its `Retries` counts.

CI may have no history, so the older program is this source with `-tags previous`. The newest version is then a smaller constant, and the compiler drops the code behind the gates.
A flag or a linker variable would have left that code in, one mistake away from running.

With the race detector it took 83 s on a busy machine, half of that to build. Building only the older program without the detector failed, twice: the newer one then applies
four times as slowly, and rightly keeps a verdict.

That proves the mechanism, and this one gate. **It cannot show a change that has no gate,** since both programs have it. Nor does it show an older client library, or a relay whose protocol differs,
and version 2 has no new message between peers. Hence `-previous-program`, for a run against the last release.

`TestSeedsWithUpgrades` swaps programs and finalizes among all the usual faults, and its fixed seeds reach each of the four ways in which an old program ends. It fails if holders
are recorded before the finalize, or if the leader skips its check. A third planted bug, removing a look at the version in each batch of results, failed nothing:
adopting the roster already covers it, so that line was deleted.

## By hand, with real commits

- `2f1429a8` with every line about holders deleted, to `c63a98b0`, back and forward under the same load: no failed command. No earlier commit has a cluster version.
- A canary on a folder of `e153f93`, beside two running `e153f93`: it named both and exited. With them frozen at its start, it waited and logged why.
  Each time every file had the same SHA-256 afterwards, and `e153f93` rejoined. A full stop then gave version 1, and finalizing took 31 ms.

## Open

- A waiting canary's `status` says only that its peers cannot be reached. The reason is in its log.
- `Rules`, and the formats of the folder, log and checkpoint, are still plain constants. The first change to one must make it follow the cluster version.
- The console does not show builds.

## What versions 2 and 3 added

| Cluster version | What it adds | State format |
|--:|---|--:|
| 1 | | 10 |
| 2 | Each new lease records its holder: the user, and the client's address as its relay or replica saw it. That takes about 60 bytes of the memory budget. [`steadyhand top`](../docs/monitoring.md#why-was-a-request-slow) shows them. | 11 |
| 3 | Roles lose any permission with an empty key, which only an old import from etcd can have left. On small disks, the leader lowers the limit on kept results. The oldest results that are kept for retries go first. A Lock that fails can delete its key without a credential, and a key that misses its turn is evicted. A recent stall ends no lease. A long line for a lock costs less to join. Replicas tell each other which passwords were right. A forwarded renewal counts once, however many keys its lease has. The list of members carries what a restarted majority needs to go on, whatever changes it has missed. | 12 |

Version 4 has state format 13, and [the changelog](../CHANGELOG.md#060) lists its rules.
