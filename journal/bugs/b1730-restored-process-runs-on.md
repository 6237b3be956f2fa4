# B1730: a process that was restored with its memory answered from its lost life

**Found** by an independent check of [B1631](b1631-restored-with-its-memory.md), whose tests let a new process stand in for the restored one. The real one keeps its incarnation, its clock and its counters.
A process cannot be copied, but a simulation can be run twice. So a second cluster with the same seed stands still as the image, and one of its processes is later wired into the first.

**How it showed,** with three replicas, beside two healthy peers that had heard the lost life:

- A restored follower acknowledged writes that never ran, even 15 s later. It lent them identities that it had used before, and took the old results for theirs.
- A restored leader whose term still ran answered a linearizable read with an old value. Its peers confirm a leader before any probe can show that it went back.
- A restored leader logged other entries at the same indexes in the same term. Raft took them for the same, and its state diverged.
- It stayed out of service for as long as the snapshot was old, since its peers ignore a report that is no later than the last.

**Cause.** B1631 stopped the peers from counting the process. Nothing stopped the process from believing them.

## Options

| Option | Verdict |
|---|---|
| Peers drop every message that shows less progress than they have heard | On a slow link most appends are overtaken by a report, and would be dropped. |
| A leader looks for a peer whose log passes its own in its term | It needs no new field, but does nothing for a follower, nor once the leader has logged as much again. |
| Tell the process in a report or an echo | The wrong answer can come first. |
| Tell it the time of its latest report that was heard | Its clock passes that while it is cut off. A follower's log cannot. |
| **Every message gives the highest index that its recipient has been heard to reach** | Chosen. A process that never sent so high an index has been restored, so there are no false alarms. |

The process then takes no further step. It cuts its log back to the commit index, marks its disk as old, and is replaced by a new one, as a stranded leader is. Calls in doubt end as unknown.
Each part is needed. Without the cut, all three restored leaders of the second test fail. Without a memory of a peer's earlier processes, both of its restores from before a restart fail.

**Cost.** A message grows by three to seven bytes, with no allocation, from cluster version 4. The time was not measured.

## What is left

- A restored leader can log entries before any such peer answers. They stay in its log if it is killed first, and in that of a member which still lacks the originals: to that member they look like late messages.
  Only the replicas' hashes then show the difference. They also stay if the committed entry has left the log in memory, as one that is larger than the tail does.
- A restored leader that is cut off can log past the index that its peers heard, if its lost life was short.
- Peers that have rebooted remember nothing. Those that have only restarted [now do](b2432-restart-forgets-a-peers-progress.md).

So the manual again says that such a restore is beyond the promise.

**Tests.** `sim.TestARestoredProcessAnswersNoStaleRead` and `sim.TestARestoredProcessAcknowledgesOnlyWritesThatRan` fail without the fix. No real virtual machine was restored, and no real process has taken this path.

## An independent reading

It covered B1731 too. It is model-labelled, and nothing was run.

- **No good process can be ended.** Only `Stamp` gives a message its progress, and it raises `sentIndex` first. Marks are replaced and never modified. Each `Replica` draws a fresh incarnation, even within one operating system process.
- **An upgrade changes nothing in that.** `sentIndex` is kept at every version, so what a peer heard before the finalize is covered. `dd9a6d4a` does not know the field, and already gives incarnation 2 the same meaning in a mark.
- **B1731 only raises fewer marks.** The sender that it skips is superseded already, and is judged again once it has passed that mark.
- **A small gap remains in a restored process.** It still takes the results of entries that its state loop had in hand. If one is its own rejoin entry, `noteEntryApplied` can mark the disk as whole again, after `dropUncommitted` marked it as old.
  That needs a snapshot taken at that instant. `EntersAt` should be false once the process is restored. That is B1604, and is fixed so:
  `rejoin.TestARestoredProcessIsNotAdmittedByItsOwnRejoinEntry` failed before.
