# An attempt to break rolling upgrades

The promises are those of [upgrades.md](../docs/upgrades.md). "Old" is a build with `-tags previous`. Every row but the last used real processes, on a busy machine.
The load was four of this module's clients and two of etcd's. Each counted its puts against its key's version, granted, renewed and revoked leases, and compared them with the final list.
It ran in the rows that say so, and saw no wrong answer. "Hashes" are those of every replica's Hash call.

| Promise | Check | Result |
|---|---|---|
| A roll fails no command | Forward, back and forward with authentication on, under load, direct and through an old relay | 0 of 11,502 failed. The roll test under the race detector found [B741](bugs/b741-race-on-a-dropped-link.md). |
| Old and new work together | Four wipes in a mixed cluster that had checkpoints, under load, with each program on the empty folder; an old learner | Hashes agreed. 4 of 20,593 calls failed, all of etcd's client, on broken connections. Wipes were by SIGKILL. |
| They compute the same | Grants that name a holder, up to the quota; one named grant sent to both programs and a relay, before and after the finalize | Hashes agreed, and all eight copies got one lease. |
| A holder is only text | Empty, not UTF-8, 97 bytes, 1 MiB, 3 MiB, cut short, twice, and two wrong wire types, at both versions; then a wipe, a kill, a backup and an export | The oversized and the cut one were refused. Hashes agreed. |
| Finalizing needs every member | An old voter, an old learner, one never started, one frozen | Each was refused by name, or by ID if it had none, and did not take effect later. |
| It needs root | No user, another user, a wrong password | Refused. |
| It may race a roll-back | Ten times under load, the leader, followers or all were killed 10 to 90 ms after the command began, and given the old program | Eight were refused. In two the old programs exited with 1. The new one then went on, and hashes agreed. No other moment was hit. |
| Backups suit either until then | Nine restores, mixing who saved, restored and ran, some with an empty member | Held. The old program refuses a later backup, and will not salvage a later folder. |
| An old program stays out | On a later, an earlier and an empty folder, with some or all of its peers down | It exited with the reason. A later folder was unchanged. With a peer down, the others gained log files, and the new program took them. |
| `accept-risk` | An old disk from before the finalize and an empty one, with the old program; then a member from after it returned | They went on at version 1, and that member stayed out. |
| A canary changes nothing | Beside real `e153f93`: peers up, one down, both down, one frozen, `--trust-disk`, two canaries, a newcomer, an empty folder | Every SHA-256 was the same, but for `lock` after a kill, and for the empty folder: [B740](bugs/b740-canary-claims-an-empty-folder.md). |
| A copy may span the finalize | `store.TestAnExportMaySpanTheFinalize`, at every chunk | Held. |

## The two changed tests

- `TestAnOlderFolderIsReadAndMarked` rightly expects the mark at the first write, but tried only the log's. It now tries a checkpoint's too.
- `TestGarbageOnThePeerPort` is as strict: its greetings need a range to reach the same checks. It gained one whose range does not overlap.

## Left as it is

- A canary that waits says why only in its log. Its `status` says that its peers cannot be reached.
- Just after a restart, `status` once showed the last run's build, and "stopped". The first step of an upgrade now says to wait.
- An old program on an empty folder exits if it hears first from a member that `accept-risk` left behind at version 2. Stop that member, as its own message says.
- The roll test is no cheaper. Under the detector it spent about 100 s building two programs, and 10 s writing the 64 MiB that bring a checkpoint. Less of either would check less.
  On an overloaded machine it also waited 75 s for `status` to exit with 0.

Not tried: peer TLS, five voters, power cuts, a release that really differs, and load during the restores and `accept-risk`.

## Five voters with peer TLS

Later, five real replicas with peer TLS were founded by `cae2f07e`, rolled forward, back and forward under three clients, and finalized. All were then killed, and three were started.
None of 2,420 acknowledged puts was lost, and no read of one at another member was stale. That was one run.
