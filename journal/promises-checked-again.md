# The promises, checked after the fixes since `cae2f07e`

Every check here ran at `e149e15f`, after the last change to the code, on a machine whose load was about 50 on 32 cores. The promises are those of [the guarantees](../docs/guarantees.md).
The recorder is not part of the project, and works as [before](promises-checked.md#how). An independent tester chose its runs.

## Promise, check and result

Seeds 94201 to 94232 were new. They had 3.77 million requests, with 226 empty disks, 205 old ones and 18 power cuts of every replica. One run of the 32 ended on an error of a connection, and was not checked.

| Promise | Check | Result |
|---|---|---|
| 1. Durability | 846,614 checks that nothing was lost | Held |
| 2. Linearizable, and exactly once | 3.4 million checks of real-time order, 1.3 million of reads, and 893,624 revisions with one cause each | Held |
| 3. A slow minority | Not measured on this commit. [At `a3712bb4`](bugs/b945-across-zones.md#ten-more-workloads), three runs on ideal links and 13 across zones | **Four of the 13 missed** (B945) |
| 4. Never wrong | 137,372 errors were true, and 19,090 hashes equal | Held |
| 5. Old and empty disks | 433 recoveries, 367,722 answers after a start, 25 restarted majorities and 32 changes of members | Held |
| 6. Leases, and locks | 15,786 leases lasted, 7,064 abandoned ones ended, and 47,750 locks were kept | Held |
| 7. Watches | 12.1 million events and 250,504 notices | None was missed or false. 22 watches from now began before an answered write, which would fit B1402; they were not traced. [Two stalled](#two-watches-stalled). |
| 8. No remedy does harm | 426,770 checks of clients that must lose no call | Held |
| 9. No one client | [The outside checks](#the-outside-checks) | None succeeded |
| Backups, permissions and upgrades | 948 checks of backups, 9,624 after revocations, and seven finalized upgrades from the real `cae2f07e` | Held |

These runs do not stage the triggers of the [known issues](../docs/known-issues.md).

### Two watches stalled

In seed 94220, two watches of one of etcd's clients got nothing for 30 s after connections were reset. With more such clients, that came in 14 runs of 33.
The client was waiting in `Authenticate`, with no deadline, before it reopened its stream. In all six cases whose sockets were listed, only the client's end still existed.
The fault resets only the sender of a packet, and this client has no keepalive, so no server could have reached it. With `DialKeepAliveTime`, none of three runs stalled, beside four of six without.

## The outside checks

They printed last:

    1 of 130 bugs show, 7 not run: B61 (B942) (B5) (B20) (B23) (B40) (B47) (B65)
    abuse: 0 of 18 still succeed, 17 held, 1 could not run (anon-hog-bytes)
    kube: 10 passed, 0 failed

| Script | Why | Afterwards, on a quieter machine |
|---|---|---|
| B61 | Every put failed. Its proxy misreads a peer's message that comes in parts, which is the likely cause. It has shown at `cae2f07e` on a busy machine too. | It held, and so did a copy with a mended proxy. |
| B942, B65 | The machine was too busy for their preconditions. | Held |
| B40 | `mkfs.btrfs` was missing. | Held |
| B47 | It looked up a new member by a name that was not yet listed. | Held |
| B5, B20, B23 | That proxy; too short a load; no consent to `accept-risk`. They do not run at `cae2f07e` either. | Mended copies held. Those were not tried on a build that has the bugs. |

The script `anon-hog-bytes` had failed to write to a closed connection. A second run of that set, on the idle machine, printed:

    abuse: 0 of 18 still succeed, 17 held, 1 could not run (anon-hog-bytes)

Five random runs of replication and restarts, one of each kind on the new seed 96001, also held.

## The independent tests before it

| Part | Covered | Found |
|---|---|---|
| Restarts, old disks and second runs, beside `cae2f07e` too | 516 episodes | B1345, B1346, B1349 |
| Locks, leases and the operator's tools | 90,972 grants, 41 backups and four salvages | B1361, B1362 |
| Steadyhand's client, relays and forwarding | 110,000 writes and 124 faults | B1403 to B1405 |
| A record against the promises | 5.1 million requests | Nothing |
| Breaking the fixes of restarts | 447 episodes | A regression and a gap, both mended; B1347, B1348 |
| Breaking those of locks | 72,000 grants | B1363 to B1365 |
| Breaking those of relays and clients | Set cases, and 420,864 events | B1420, B1421 |
| Breaking the last fixes | Four upgrades, 63 episodes and set cases | Nothing |

B1343, B1344 and B1381 were only read, or not reached by the load.

**Leads that were not traced.** 48 abandoned leases ended over 6 s late, perhaps amid outages. A restored majority took no write for 30 s while two former members ran.
New clients took over 14 s behind a proxy with frozen backends. Just after a restore beside a forgotten member, 18 of 300 first puts ended in doubt. Four of 96 moved streams ended with `Unavailable`.
