# The outside scripts, on the final code

Testers who wrote none of the code left 228 scripts, for 149 bugs that they had found on real processes. Two more programs send bad input and floods, and run Kubernetes' control plane. None is in this repository.
A model ran them all at `35c081d3`, and its verdicts on the exceptions are model-labelled.

**They found no regression, but the unmodified run is not clean.** Of the 228 scripts, 206 held, 2 showed and 20 could not run. A script that cannot run has not passed.
One of those 22 held on a second try, and the other 21 hold only as adapted copies.

The scripts ran four at a time, beside the whole of CI, with `ETCD_TRUST_PEER_NETWORK=true`. The load average was up to 226 on 32 cores, so nothing here is a timing.

## Last lines

| Check | Commit | Last line, unchanged |
|---|---|---|
| All 228 scripts, in one run | `35c081d3` | `2 of 149 bugs show, 13 not run: B1531 B75 (B1503) (B5) (B6) (B20) (B23) (B33) (B36) (B61) (B65) (B299) (B303) (B304) (B305)` |
| A hung read at a donor, with a bare majority of five | `35c081d3` and `a861fa26` | `hung-read: holds` |
| Bad input and floods | `35c081d3` | `abuse: 0 of 18 still succeed, 18 held, 0 could not run` |
| Kubernetes' control plane | `35c081d3` | `kube: 10 passed, 0 failed` |
| 39 of the scripts again: the bugs from B1500 on, and those from B900 on that lost data or stopped a replica | `a861fa26` | `1 of 34 bugs show, 1 not run: B1531 (B1503)` |

`a861fa26` adds one change to the product, the fix of B2101. The copies for B1503, B1531, B299 and B5's emptied founder also held there.

## Exceptions

| Bugs | Scripts | Unmodified | Why | Then |
|---|---|---|---|---|
| B1531 | 1 | **Shows** | A restore jumps to 16 digits, which Lua cannot hold. [No shorter default is safe](bugs/b1531-revisions-too-long-for-lua.md). | A copy holds, with `--keep-revisions --bump-revision`. |
| B75 | 1 | **Shows** | It expects an import to keep etcd's revision, and an import [now jumps](bugs/b1501-move-reuses-revisions.md). | A copy holds, with `--keep-revisions`. |
| B5, B299, B303 to B305 | 5 | Not run | They clear the environment. The program then refuses to turn on users, since its peers have no TLS. | Copies hold, with `ETCD_TRUST_PEER_NETWORK`. |
| B23 | 2 | Not run | `accept-risk` asks for a yes, and refuses once a member is missed. A peer also sends on the connections that the other made. | Copies hold, which give the yes and a short timeout. One pauses the member at the question, and the other holds both connections. |
| B1503 | 2 | Not run | The replica finds the flipped bit and restarts itself, as its log confirms. The script's next write to its memory then fails. | Copies hold, which allow that. |
| B5, B6, B33, B36, B61 | 7 | Not run | Their proxy takes a frame's checksum for a length, so no cluster forms. | Copies hold, whose proxy reads the frame's kind. |
| B20 | 3 | Not run | They wait for an increment during 360 MB of puts. Above 32 MiB a second, a replica defers its checkpoints. They ran in [the check before](check-of-the-fourth-version.md#the-scripts-of-earlier-bugs), where they were several times slower. | Copies hold, which wait 60 ms between puts. |
| B65 | 1 | Not run | Starved: it made 30,068 sessions a second, and needs 65,000. | Unmodified, it held on a second try: 199,080 a second, and none of 1,133 puts failed. |

The copies for B20 and for the proxy, and the two connections of B23's, mend the script's set-up. They go beyond giving a flag or allowing a refusal. No copy changes what its script accepts as right.

## What a pass does not show

- **Only one adapted copy was seen to catch its bug.** With its planted bug, B23's late report lost the write. The late vote lost nothing, with its own planted bug or with both, and why was not traced. So that pass shows little, and `replica.TestScripts` remains the evidence. The other copies were not tried on a faulty build.
- **The late vote's copy is a race.** The command must arrive within 300 ms of the pause. With a timeout of 200 ms it was refused in both trials, at a load of 360. It has run every time with 100 ms.
- **B57's script held, with none of 1,500 leases lost, but [B2041](bugs/b2041-flood-still-costs-leases.md) is open.** Nothing has fixed it, and the same script lost 496 and 50 leases in the check before.
- **Kubernetes' check of a frozen leader asks only for recovery and a complete watch,** since etcd's client keeps calling a frozen replica. In it, 201 of 2,709 writes failed.
- **B1506, B1520, B1521 and B1537 have no script.**

The scripts for B940 to B944 all ran and held at the first try, `relapse-delay` among them. Their healthy p99 was 30 to 57 ms, so they rule out only gross misses.
