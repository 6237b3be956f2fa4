# B1760: the simulator took a lawful replacement of an entry for a forgotten acknowledgement

The fault was in the simulator's check, and the replicas are unchanged.

## The problem, and how we knew

At 82e278f1, seed 1124 of `TestSeedsWithRestarts` failed with "r1 resumes at index 182, but 191 were committed before it started".
We first suspected the recent changes to package `rejoin`. But r1's disk was never lost or copied back, and the messages show
an ordinary Raft history:

| Time | Event |
|---|---|
| 3.65 s | r3 leads term 10, and r1 acknowledges its entry 183. No majority has it. |
| 4.92 s | r5 leads term 11 without that entry. r1 replaces it with r5's own entry 183, which is not committed either. |
| 7.62 s | r3 wins term 12 with the votes of r2 and r4. r1 refuses its vote. |
| 7.63 s | r3 copies its old entry 183 to r2 and r5, and commits it beneath entry 184 of term 12. r1 has no part in that. |
| 8.00 s | r1 has restarted with its disk and its record, and resumes. It votes, but does not serve. |

`promises.keptBy` asked a disk to hold every entry that its member had ever acknowledged and that was committed by now.
Raft promises no such thing. The acknowledgement of term 10 counted towards no commit, and a process that never restarted
would have had the same log and the same vote.

## Options

- Making r1 wait would protect nothing, and would have stopped this cluster, in which only three replicas were up.
- Excusing any disk whose last term is above the acknowledged entry's is shorter. It would also excuse an old copy of a disk,
  where the member acknowledged the entry after the copy was made.
- We chose to note the replacement as it happens. A disk is excused only if a running process held the acknowledged entry, replaced
  it while it was uncommitted, has not acknowledged it since, and the disk holds that very replacement.

## Evidence

- `TestAMemberResumesThoughAnEntryThatItGaveUpWasCommittedAfterAll` scripts the history. The old check fails it with the same
  message. With the new one, the member resumes and then reads the latest write.
- `TestOnlyALawfulReplacementExcusesAnAcknowledgedEntry` has a case for each condition.
- With only the new check added to 82e278f1, seed 1124 passes.
- We made `openRecord` overlook a disk that has gone back, and ran seeds 1 to 200 there. The old and the new check both caught
  that in seeds 44, 96, 134 and 170, at the same instants.

The check still errs towards an alarm if a deposed leader's late append arrives after the commit, or if the replacement is
itself replaced. We have seen neither.

## An independent review

This is a model-labelled reading of the check and of the history above. No seed was run again.

- **The old check was wrong.** This is the case for which Raft commits an earlier term's entry only beneath one of the leader's own. r1 had to replace its entry in term 11, and the leader of term 12 counted only acknowledgements of its own term.
- **No committed write could be lost.** Every majority of the five includes r2, r3 or r5. Each holds entry 184 of term 12, and so refuses a candidate that lacks it.
- **It is as strict about lost and old disks.** An excused disk must hold the replacement, and so everything before it. Each later acknowledgement is owed separately, a restart notes no replacement, and the rule on votes is unchanged.
- **It is looser in one case.** The ledger calls an entry committed once some replica has applied it, which is later than a majority's having it. A faulty replica that gave the entry up in between is now excused. The old check saw that only if the member restarted before it was repaired.
  Two entries applied at one index still fail "one entry an index". To close the gap, `noteLogged` could fail when the append came from a leader of an earlier term than the acknowledgement's, or a majority had acknowledged the entry in its own term.

After that review, the excuse was withdrawn for any entry that a majority has stored. There the check is again the old one.
