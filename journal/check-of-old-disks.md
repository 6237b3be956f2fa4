# An attempt to break the restart rule, the marks against forks, salvage and the upgrade

It was made apart from the writing of that code, on real processes on one busy machine, so only answers were judged, and no timing.

In each random round, a majority or more of three or five replicas got `kill -9` under three writers and three readers. A minority then moved to a new runtime folder, returned to
an earlier one with the old disk or the new, or got an old or empty folder with or without its record. Another minority stayed down for a while. In three of the seven runs a member was replaced
every third round. Each answer was checked against what had been acknowledged before it was asked for, and each replica's keys and revisions at the end.

| Promise | Check | Result |
|---|---|---|
| 1, 2, 5: no lost write, stale read or reused revision | 312 rounds before the fixes and 273 after, with 52,448 acknowledged writes and 46,484 reads | Held |
| A majority with current records goes on | The 225 and 193 of those rounds that left one | One wait before, and none after: [B371, and B372 which is open](bugs/b371-donor-refutes-claims.md) |
| Records that were left behind do not vouch for each other | Two of three return to old disks and their records | They waited, and lost nothing |
| Former voters do not resume | A removed member, and one that is back at its old disk and record, are cut off together | They waited |
| An intact majority is never overwritten | One old disk of three or five, and three of seven; shorter and longer forks; a fork that changes its members; the majority killed, or one emptied, as the sides meet | Held |
| `status` reports two histories | The same, before and after they meet | Held |
| A fork stops, and stays stopped | The same, and with the growth made by `e153f93` | Not after an upgrade: [B370](bugs/b370-upgraded-roster.md) |
| Ordinary operation is not taken for a fork | 36 restarts of a sole, a shrunken and a grown cluster, and then two more members; three restores of one file under one token beside the old records | Held |
| `accept-risk` needs the folder and consent, and leaves one history | Two old folders beside their records, with no `--data-dir`; as another user, without consent, and with the wrong folder; then restarts, and the third member's return with its record | Only the owner got through. The two resumed, and the third neither served nor made a majority |
| A salvage keeps every acknowledged write, or refuses | A lagging folder and one killed under load; a folder alone, twice, with its own copy, empty, in use, or from a fork | 947 writes kept their revisions, and the rest were refused |
| Folders of `e153f93` open whole | About 3,600 leases, 201 users and 201 roles after `kill -9`, with and without a checkpoint; then an emptied member, and a salvage | The same contents. Sampled TTLs fell by 3 to 5 s, and an old token worked |

**A wrong guess.** A resumed quorum's election is not marked, so former voters seemed able to fork unseen. They cannot: every quorum of theirs has one that
acknowledged the change, or that knows of the move which outdated another's record.

**A fault of the check.** After the 36 restarts it first asked `status` to succeed, which twice failed on a verdict of slowness. It now counts the keys at each member.

## Tests that had been changed

| Change | Judgement |
|---|---|
| `80ab2b0`: the simulator excuses discarded checkpoints only until the copy ends | Stricter. Meanwhile it excuses any report with the word "checkpoint". The later faults in `moves.go` copied disks without the excuse, which could have failed a good seed; they now keep it. |
| The ledger lets a run with a record vote before it has caught up | That is the new promise. It goes by what the member really acknowledged, and not by the record's contents. Serving is checked as before. |
| Tests of salvage and restores give `--runtime-dir=` | As strict as before. All six pass with the default too. |
| `elected-amid-copy` waits until the replicas are level | The answer that it expects is the same. |

## Not tried

`accept-risk` with users, `--trust-disk`, a salvage that leaves a command out, real reboots and containers, a full `/dev/shm`, two runs of one member at once,
two old disks of five, and cuts during the random rounds. The models were not run, and only `resume.pml` was read.
