# Histories have identities

**Every message between replicas carries its sender's lineage, and one that conflicts is dropped unread.** A lineage is a digest of
the state that the cluster was restored from, a random name from its first leader, and the last entry before each `accept-risk`.
Replicas with conflicting lineages are absent to each other, say so, and overwrite nothing. Clients get one number derived from it.

## The problem

Raft takes an index and a term to name one history. Operators can make that false, and each way had its own partial guard.
The new tests found all of these on `9e4ca84`:

| Story | What happened |
|---|---|
| A member returns after `accept-risk`, and catches up by a copy of state | It kept its own old versions, and served them to watches. The hash covers only the present. |
| It holds an acknowledged write that it had not yet applied | It served at once, with the only copy overwritten and nothing said. |
| Two majorities accept a risk from the same state | Both took the same terms, so Raft matched their logs. |
| One member is restored from a backup of an earlier restore | Its index was higher. It won, and all served its file. |
| Two files differ only in an old version | Their hashes were equal, and both were served. |
| A member of the old cluster runs with the restored one's flags | It served beside them, as one cluster. |
| A cluster is founded, or restored from one file, twice; an old disk returns | It answered from the first cluster's history. |
| A native client outlives a restore | It stayed with a forgotten member. With none, it resumed its watches and retried its writes in the new cluster. |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Hash the old versions too, and compare more often | Replicas trim at different times. It also finds a merge only after it has been served. |
| Empty any member that returns from an earlier era | It may hold the only copy of acknowledged writes. |
| Refuse any member from an earlier era | With intact disks nothing is lost, and most such members are merely behind. |
| Mix the identity into the cluster's ID | A wiped member could not derive it from its flags ([backups](backups.md)), and `accept-risk` would change it. |
| Compare in the greeting only | A lineage changes while a connection lasts. |
| A lineage in the state, and on every message | Chosen. There is one check, before anything else, and nothing to go stale. |

## The rules

- **A log conflicts with a fork if it is better, by Raft's order, than the entry that the fork follows.** Its holder would have refused
  its vote, so no elector ever conflicts. Unapplied entries count if a client asked for them: the commit index reaches the disk late.
  The price is that a former leader with only *unacknowledged* writes is kept out as well, since nothing tells the two apart.
- **An era begins at a random term,** one of about 2^51. Counting on by one is what gave two majorities the same terms.
  Eras are now 2^40 terms long, so those that earlier versions began all lie in the first, and an upgrade finds no forks.
- **Across a fork, a copy of state starts from nothing.** A log that does not conflict is nearly always a prefix, but an entry
  of an old term can be committed late (figure 8 of the Raft paper). Catching up by entries compares the exact term instead.
- **An empty replica conflicts with nobody,** so it also ignores whoever conflicts with the leader. Otherwise an abandoned member could be its donor.
- **Rosters carry a lineage,** because greetings pass them on, and an abandoned one can have the higher version.
- **At a restored cluster's first election, a member with another history counts as emptied,** so a minority with the wrong file holds
  nobody up. At any later election it counts as missing, because a report that is merely late must not excuse a voter.
  Even at the first, it must have answered a probe of the last 300 ms with that history, since it may have been restored again.
- **A client leaves its history only for one with a leader, when its own has none.** For another cluster's it needs most of its
  endpoints, or ten seconds, so that a stray endpoint and an election do not send writes astray. Since [B22](bugs/b22-stranger-cluster.md), it must also be a successor.

`sim.Audit` asks every replica for each past revision, a watch from the first and a backup, and compares them with the leader's. It is the
check that still holds once writes may be lost. `TestRandomAcceptedRisksLeaveOneHistory` passed with `-fork-seeds 1000`, three risks each.

**A wrong guess.** The first tests all passed with the rules for donors, for copies across a fork and for rosters taken out, one at a time.
Each now has a story that fails without it. A further rule, that an abandoned member refuses to be a donor, added nothing and was deleted.
A copy's era is checked against both the donor's and the leader's, and the tests notice only when both checks are gone.

## Limits

- A replica that hears nobody from the other history cannot know. It serves serializable reads and watches, as any that is cut off does.
- etcd's own clients are told nothing. `--bump-revision` is their protection after a restore, and `accept-risk` has none.
- The history is in notices, not in requests. A request already on its way when the history changes runs in the new one.
- Forks made by earlier versions were not recorded. A member left behind by one has only the old checks of terms and hashes.
- The model does not cover lineages.
