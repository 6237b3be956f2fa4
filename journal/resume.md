# A restarted process is not an old disk (B307)

## The problem

[Every restart counted as a possibly old disk](rejoin.md). With one of five dead, two clean restarts stopped the cluster until
`accept-risk`, and with three replicas one did. It was seen on real processes, and under a real Kubernetes API server.

## Options

Only the last was built. The others were dropped by reasoning, or by the model where a `BUG_` is named.

| Option | Why not |
|---|---|
| A mark of a clean stop, in the folder | An old copy has one too, and `kill -9` leaves none. |
| A record in memory, trusted alone | The member runs elsewhere, and returns to its old disk and its old record, which agree (`BUG_TOO_FEW_WITNESSES`). |
| Peers remember the last run that they heard | A run can be let in by a quorum that never heard from it, and a peer that restarts forgets. |
| Only confirmed peers may vouch | After every process is killed there are none. |
| Numbered incarnations | An uncommitted number refutes a member for good, unless a running one adopts higher numbers, and then so can its twin. |
| The last run of each member, in the store | A unanimous election lets runs acknowledge before any entry names them. It also changes the stored state. |
| A record, and floors in the log's own order | Chosen. A floor that never took effect is passed as the log grows. |

## The rules

1. **The record** has the term, vote and last entry that are synced. It is stored before a vote or acknowledgement leaves. A disk with less has gone back.
2. It also has the terms that are *queued*. A disk may be ahead of the record by what was being written, so `kill -9` amid a sync costs nothing.
   A disk that is further ahead was used elsewhere, and the record is not believed.
3. A run whose disk disagrees with the record leaves it alone until it is confirmed. So a second restart does not launder an old copy.
4. A run's **claim** is the best log that its member had while confirmed. What it fetches while unconfirmed does not count.
5. A rejoin entry for a run with no good claim is a **floor** for that member. A unanimous election's term is one for everybody.
   Floors go into the record at once, and travel with votes, rejoin entries, and rosters. They also [oust a run that is still alive](bugs/b1121-second-run-gaps.md).
6. A run **resumes** as one of a quorum whose members are each confirmed, or have a claim that none of their floors refutes. Suppose that some of
   those claims were out of date, and take the first to become so. The quorum that let that later run in excludes its member, so it includes
   another of these, whose record was then still current, and has the floor.
7. A witness must be at most one change behind its own log. Before cluster version 3 a roster has no floors, so it must also have applied the change that chose the voters.
8. It resumes only if too few others are confirmed, or its log stands still for 2 s, as behind a peer's hung disk.
   So an ordinary restart still catches up from a follower first. It answers clients only after a new entry.
   The first version counted the confirmed at the first peer's report, and so resumed when there was no need. It now gives them all 200 ms to speak.

The record is one `pwrite` to tmpfs for each sync, on the loop: 1.3 µs (`BenchmarkKeep`). On the log's goroutine it would have needed its own ordering
against votes and floors. If a write fails the file is emptied, since a record that stays behind a run which resumed by it has no floor against it.

A sole voter has no witnesses, but its record can still [speak against it](evidence-of-a-later-cluster.md).

## The model

`model/resume.pml` adds restarts that keep the record, folders copied back beside it, and moves away and back with either disk. A disk counts as lost
until a new entry confirms it. Every row is founded, and was searched to the end with no violation:

| Replicas | Campaigns | Entries | Moves | | States | Runs |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | | 1,395,338 | always |
| 3 | 2 | 1 | 2 | pruned | 969,579 | always |
| 5 | 1 | 2 | 2 | pruned; disks go back only by moves | 539,012 | always |
| 3 | 2 | 2 | 1 | pruned | 5,089,799 | `-deep` |
| 3 | 3 | 1 | 1 | pruned | 7,642,536 | `-deep` |
| 5 | 2 | 1 | 2 | pruned; disks go back only by moves | 3,331,794 | `-deep` |

Those counts are from before [B2101](bugs/b2101-rebuilt-disk-taken-for-old.md), which added 14 to 26% to each.
Five replicas with every kind of lost disk did not finish in four minutes. Eight `BUG_` switches each break one rule, and each is caught.
That witnesses' own claims must be checked shows only with five replicas: with three, 975,630 states had no violation.

**Not modelled:** changes of members, the gap between a sync and its record, and testimony that is gathered over time (the
model takes it at one instant). The simulator has all three, in the three quarters of its seeds that keep records. Its ledger lets a run vote
before it has caught up only if the disk really holds all that the member ever acknowledged.

## Progress

The first model checked only safety, and the random seeds revived every machine before they asked for progress. Six ways to leave a restarted majority waiting got through:
[B922](bugs/b922-needless-unanimous-election.md), [B923](bugs/b923-missed-learner.md), [B924](bugs/b924-record-removed.md), [B925, B926](bugs/b925-risk-that-came-to-nothing.md) and [B372](bugs/b371-donor-refutes-claims.md).
The wrong guess was that a needless floor is cheap because the log soon passes it. The log stands still just when a record is needed.

So **a floor is set only where a run may be let in without a current record.** A campaign that nobody needs, a refused vote, a term in a report and a copy of state set none.

| Option | Why not |
|---|---|
| No resumption at all | Every restarted majority would wait. |
| A confirmed run raises its claim past every floor that it knows | A later run's floor can be lower than a failed election's, and would then not refute it. |
| Floors name the record that they spare | It would also spare the voters of a needed election. But a record that was left behind could be spared too, and vote before it has caught up. |
| All the floors in the replicated state | A vote sets one before any entry does. Only those of earlier voters had to be there, so they are in the roster. |

With `PROGRESS`, the model requires in every state that any quorum whose members have caught up, and only restarted since, can resume. Taking part in the election that follows a majority's reboot
ends that until the member has caught up again. Catch-ups show no floors, and with `RISKS` an accepted risk can come to nothing. Four planted bugs each make a majority wait.
The bounds are three replicas, with two campaigns and one entry, or one campaign and two entries.

`sim.TestSeedsWithRestarts` kills and restarts processes amid cuts and changes of members, and then asks for writes while a minority stays dead.
It failed 54 seeds of 600 before these fixes, and 1 of 2,500 after, which was [B1020](bugs/b1020-copy-outruns-record.md).
Between the two counts, the dead were limited to a minority of the previous voters too. Two of the 600 still failed without that, and the one that was traced would stop plain Raft too.

## Limits

A machine that is restored with its memory brings back a record, or a running process, that nothing can tell from the present one.
[No rule can](evidence-of-a-later-cluster.md#what-no-rule-can-do).
